# `tutti up --detach` waited in silence after a loss

**Who found it.** An independent test of the operator's tools.

**How it showed.** With the folders of three members lost, or with the archive lost, `up` said only "Starting the nodes", for as long as anyone waited.

**Cause.** `up` never started empty members a second time. It dropped the coordinator's error, and showed what it waited for only on a terminal.

**Fix.** If every member's folder is gone and the archive holds a ledger, `up` starts the members' store, and the coordinators replay the archive. A wait of over ten seconds gets a line, with the coordinator's own words.

**Cost.** With its archive lost, `up` still waits, since the archive may be put back.

**Test.** `up_gets_a_replicated_ledger_back_when_every_folder_is_lost`.
