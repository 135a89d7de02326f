"""Fixed timetables of faults for separate machines, and the aims that each fault must meet."""
