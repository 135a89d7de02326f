package gavel.load;

import gavel.load.report.Figures;
import java.io.PrintWriter;

/** Results go to standard output, and everything else to standard error. */
record Console(PrintWriter out, PrintWriter err, boolean json) {
  void note(String line) {
    err.println(line);
    err.flush();
  }

  void result(Figures figures) {
    out.println(json ? figures.json() : figures.table());
    out.flush();
  }
}
