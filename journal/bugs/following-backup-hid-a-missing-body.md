# A following backup hid a body or a pack that it lacked

**Who found it.** An independent test of the operator's tools.

**How it showed.** One round could not read a waiting body. The next ones reported a whole backup, and copied nothing.

**Cause.** A round did nothing if the backup's end was the ledger's. A failed round moves that end too.

**Fix.** The follower remembers where the backup was last whole, and takes the short way only from there.

**Cost.** None.

**Test.** `a_follower_is_not_whole_until_it_has_what_a_round_could_not_read`.
