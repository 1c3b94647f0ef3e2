# Work grew with the age of the ledger

**Nothing on a running path may list, read or hold all that the ledger has ever had.**

- [A restarted backup read the whole ledger first](../bugs/a-restarted-backup-read-everything-first.md)
- [A restarted standby looked at every pack before it could lead](../bugs/a-start-looked-at-every-pack.md)
- [An old disk was far worse than an empty one](../bugs/an-old-disk-was-worse-than-an-empty-one.md)
- [Listings of the packs grew with the ledger](../bugs/listings-of-packs-grew-with-the-ledger.md)
- [Old members lost their leader, and then never started](../bugs/old-members-never-started.md)
- [The cache's look-ups grew with the ledger, and its build with the square](../bugs/the-cache-grew-costlier-with-age.md)
