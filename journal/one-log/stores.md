# The stores, and the calls between nodes

Every copy of the log is a `Store` of five calls. This page records how the folder, the bucket and the remote calls keep that trait's promises.

## The folder

**Absence must be true.** A missing name tells a leader that a slot is free. The first plan read the path, and on "not found" checked that the root exists.
A root that is unmounted for the read and back for the check then hides an object. So each call opens the root once, and works from that handle.
`an_object_never_looks_absent_while_its_root_comes_and_goes` renames the root 10,000 times under a reader.

**A create costs two syncs,** [except on a mirror](syncs.md): the partial file's data, and the folder. The folders above are synced only the first time that a process writes below them.
Syncing them only when this call made them is wrong: a second writer can find a new folder before its maker has synced it. A create that loses syncs the folder too, since the winner may have died before its own sync.

| Option for the naming | Why not |
|---|---|
| `renameat2` with `RENAME_NOREPLACE` | The kernel checks the name in its own cache. A network's file system that ignores the flag would pass a race on one machine, and fail between two. One that has no hard links refuses outright |
| `O_TMPFILE` and `linkat` | NFS lacks it, so the named partial file would have to stay as a second path |
| Partial files in one folder of their own | The write then touches two folders, and its object's folder can be removed under it. A partial file beside the object keeps that folder from being empty |

**A folder that was just copied is synced before its first write.** Otherwise a power cut could take old entries from the archive and a mirror at once. The sync covers the files that changed in the last five minutes,
and begins at the first read, so that a standby has finished before its takeover. One `syncfs` waits for every other program's writes, so it is used only beyond 4,096 such files, as after an import.

A delete is not synced. A body has up to a thousand chunks, and their syncs would compete with the next save. An object that a power cut brings back is swept again.

## The bucket

`object_store` reports a 409 as "already exists", though it only says that another write was under way. After a 409 the bucket asks for the object, and reports the name as taken only if it is there.

SeaweedFS 4.18 lets rival creates of one name through one at a time. With `curl` on a loaded machine, two rivals took 2.0 s and four took 7.8 s, against 5 ms for one. Its first conditional write after a start took 13 s. So nothing on a takeover's path may wait for a race.

The losers of its lock try again together, after pauses that grow by half, and one gets through each time. So eight rivals end after up to 2, 4.5, 8, 12, 18, 27 and 35 s.
The last is beyond the S3 client's default limit of 30 s, which is the likely cause of the one timeout of the store's test; that run's log is gone. With a limit of 240 s the test passed 12 times of 12,
in 35 to 65 s. A burst of 160 writes in the server's first second also got many 500s, whatever the volumes' size, and none came in a second burst.

The crate takes its S3 client from the caller. The client's credentials and limits are the key store's, and that crate brings the prover with it.

## Remote calls

A connection carries one call at a time, so a small call never waits behind a large one. Several calls on one connection would need frames in pieces and flow control to keep that.

A writer that has heard most mirrors drops its call to the slowest, so dropped calls are the usual case. If dropping closed the connection, that mirror would get a TLS handshake for each append.
If every dropped call went on, a peer with a hung disk would fill the pool and shut its heartbeats out. So 32 dropped calls go on for up to 10 s, and any more close their connections.
A paused peer's kernel still accepts connections, so at most eight handshakes wait there.

## What `tutti up` does not do by itself

With an empty archive and whole mirrors, `up` could fill the archive unasked. It prints the command instead. An archive that is only not mounted, beside an old copy of the mirrors, would otherwise give ids out again.
