# A batch ends with its packer's checksum

**Problem.** A bit that flipped before a coordinator hashed a body was saved as the client's own, unless the client sent a digest. For a batch that is sent while it fills, that digest was an HTTP trailer.
A proxy could drop it unnoticed, and nginx with HTTP/2 took it for a protocol error, so that no piped batch was ever saved there.

| Option | Verdict |
|---|---|
| Refuse an upload whose announced trailer is missing | Not built. It closes the hole by shutting out most proxies, and does nothing for `curl` |
| The client appends a checksum | Not built. The same file would be other bytes through a pipe than as a whole, and so another batch under its id |
| 32 optional bytes after the same header | Not built. A batch that lost exactly those would pass unchecked |
| The coordinator checks the last 32 bytes of the body | Not built. It would have to know the formats, and a circuit may have its own |
| **A new magic, and the circuit's splitter checks** | Chosen. It covers the file, the pipe, every proxy and the coordinator's buffers |

The two magics differ in two bits, and a checksum is too many bytes for a batch with the old one. The streaming splitters hash each part as it comes, so the seal waits only for the last.
A batch in the plain container is hashed at its seal, on one thread. We have not timed that.

A mismatch is 400, since the cluster cannot tell a bad file from a bad link, and a bad file must not be sent for ever. Clients send an open batch twice before they believe that.
A repeat is looked up before it is split, so a damaged repeat with no digest gets 409. Clients send an open batch twice for that too.

**What failed.** The first version reported a mismatch as soon as 32 bytes had come, and counted any bytes too many. The error then depended on how the body was cut, which three property tests refused.
The mismatch is now reported only at the seal.

**Cost.** 32 bytes, which `batch_bytes_max` leaves out, since ledgers hold that figure from before. A batch that is packed again by this release has other bytes than it had.
