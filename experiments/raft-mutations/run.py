#!/usr/bin/env python3
"""Breaks one rule of the Raft core at a time, in a copy, and lists the tests that notice.

Usage: experiments/raft-mutations/run.py [storm runs for each group size]
"""
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile

# name: (class, the rule as written, what replaces it)
MUTATIONS = {
    "plain Raft: trust any disk": ("RaftState", "if (saved.distrusted)", "if (false)"),
    "the vote is not spent": ("RaftState", "setProven(true).setVote(self)", "setProven(true)"),
    "an unproven replica votes": ("RaftState", "        proven()\n", "        true\n"),
    "an unproven copy counts": ("Peer", "counts() ? givenMatch : 0", "givenMatch"),
    "an unproven replica confirms reads": ("Peer", "counts() ? round : 0", "round"),
    "readmit before the commit": ("Peer", "readmitIndex <= commit", "readmitIndex <= match"),
    "ignore the echo": ("RaftState", "message.getEcho() == settings.incarnation()", "true"),
    "ask a quorum": (
        "Recovering",
        "!isAnswered(newest)",
        "!Members.isQuorum(members, v -> !v.equals(state.self) && answers.containsKey(v))",
    ),
    "ask once": ("Recovering", "!sameIncarnations(asked(newest))", "false"),
    "ask the old disk's members": (
        "Recovering",
        "Members.all(newest.last().getMembership())",
        "Members.all((own().knowsMembers() ? own() : newest).last().getMembership())",
    ),
    "take one's own word": ("Recovering", "!hasRecoveryHints(newest.last())", "false"),
    "ignore the directory's members": ("Recovering", "if (listed.getIndex() >", "if (0 >"),
    "take the word of a minority": ("Recovering", "<= hints.getMinority()", "< 0"),
    "follow another history": ("RaftState", "if (contradicts(message))", "if (false)"),
    "count blank answers": ("Recovering", "mostVotersRemember(members) ||", "true ||"),
    "a vouch excuses any silence": (
        "Recovering",
        "waiver.getLostList().contains(name)",
        "waiver.getLostCount() > 0",
    ),
    "a vouch keeps the term": ("Recovering", "state.observeTerm(given.getTerm());", ""),
    "acknowledge before the sync": ("RaftOutput", "index <= log.synced()", "true"),
    "the leader counts itself unsynced": (
        "Leader",
        "reachedByQuorum(log.synced(),",
        "reachedByQuorum(log.lastIndex(),",
    ),
    "vote before the sync": ("RaftOutput", "sendAfter(hardStateSaveId,", "sendAfter(0,"),
    "pre-votes pass for late votes": (
        "Candidate",
        "addAll(preVote ? lateVotes : granted)",
        "addAll(granted)",
    ),
    "commit earlier terms by counting": ("Leader", "index >= firstIndex", "true"),
}

root = pathlib.Path(__file__).resolve().parents[2]
core = "ledger/consensus/src/main/java/gavel/consensus"
for name, (owner, rule, _) in MUTATIONS.items():
    assert (root / core / f"{owner}.java").read_text().count(
        rule
    ) == 1, f"{name}: the rule has moved"
runs = sys.argv[1] if len(sys.argv) > 1 else "5000"
with tempfile.TemporaryDirectory() as scratch:
    copy = pathlib.Path(scratch, "gavel")
    shutil.copytree(root, copy, ignore=shutil.ignore_patterns(".git", "target", "node_modules"))
    for name, (owner, rule, broken) in MUTATIONS.items():
        source = copy / core / f"{owner}.java"
        original = source.read_text()
        source.write_text(original.replace(rule, broken))
        command = ["mvn", "-q", "-B", "-pl", ":consensus", "-am", "test", f"-Dstorm.runs={runs}"]
        output = subprocess.run(command, cwd=copy, capture_output=True, text=True).stdout
        source.write_text(original)
        assert "COMPILATION ERROR" not in output, output
        failed = sorted(set(re.findall(r"consensus\.(\w+Test\.\S+) -- .*<<<", output)))
        print(f"{name}: {', '.join(failed) or 'NOT NOTICED'}", flush=True)
