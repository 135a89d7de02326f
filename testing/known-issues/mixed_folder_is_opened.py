"""A log and a state of different data folders should not be opened together.

Both were written by releases before 0.5.0, which marked neither as belonging to the other.
"""

import shutil
import subprocess

from kit import ROOT, Site, eventually, main, need


def check(site: Site) -> str | None:
    for version in "0.2.0", "0.3.0":
        (site.dir / version).mkdir()
        stored = ROOT / f"cli/src/test/stored/{version}.tar.gz"
        subprocess.run(["tar", "-xf", stored, "-C", site.dir / version], check=True)
    (site.dir / "0.3.0/data/ledger-1").rename(site.dir / "l1")
    shutil.rmtree(site.dir / "l1/state")
    (site.dir / "0.2.0/data/ledger-1/state").rename(site.dir / "l1/state")
    site.run("secrets", site.secrets)
    site.start("l1", known_as="ledger-1")
    log = site.dir / "l1.log"
    if eventually(lambda: 'msg="owning"' in log.read_text()):
        return "a ledger owns shards with one folder's log and another's state"
    need("one data folder" in log.read_text(), log.read_text())
    return None


main(check, ledgers=1, founded=False)
