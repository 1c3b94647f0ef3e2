# A stranger's silent connections shut a restarted coordinator out of etcd

**How it showed.** A caller with no certificate held a thousand silent connections to each member's client port. A coordinator that restarted saved nothing for as long as they were held.

**Cause.** etcd waits for a client's handshake with no time limit, and accepts no more connections than its limit on open files allows. It has no flag to change that.
On its peer port it accepts without limit, until it can open no file, and after that it never accepts there again.

**Fix.** etcd listens only on two Unix sockets, in a folder that only its owner can enter. Its ports are held by another process (`guard/src/lobby.rs`), which keeps
callers in the same lobby as a coordinator's until their TLS handshake is done, and then relays their bytes. That process is the guard's own program, run as a child of
etcd. So the ports close when etcd ends. If the lobby dies, the guard starts over. An etcd without one still calls the others and votes, as when a script
that ran it without `exec` is killed. So before each session the guard also checks that nothing listens on etcd's socket.

| Option | Result |
|---|---|
| The guard closes etcd's silent connections | It would need the right to trace etcd, which containers often lack, and a burst would win the race. Not built. |
| Relay TCP, and leave TLS to etcd | The relay cannot see whether a handshake has succeeded, so it could not tell whom to evict. Not built. |
| The lobby inside the guard | A paused guard would stop its member, and the tests that pause one to hear its damaged etcd would show nothing. Not built. |
| etcd on a loopback port | Any user of that machine could still flood it. Not built. |
| TLS on the peers' socket too | etcd 3.4 speaks it there, and 3.5.1 ignores the `s` of `unixs`. So that socket is plain. |

A voter that is started at a new address still listens directly on its old one for that session, if the old one is on loopback.

**Test.** In the guard's fault tests: `silent_connections_do_not_shut_a_new_client_out`,
`silent_connections_do_not_shut_a_peer_out`, `a_member_whose_lobby_is_killed_starts_again` and `a_guard_waits_for_an_etcd_that_has_outlived_its_script`.

**Cost.** One more process for each member, through which all its traffic passes. A client's bytes are decrypted and encrypted once more. On a crowded host, in two runs
each, saving 35 MB took 0.78 and 0.82 s at the median, against 0.56 and 0.64 s, and reading it 0.52 and 0.48 s, against 0.32 and 0.30 s.
`--data-dir` must be on a file system that can hold a Unix socket. A program that runs a guard must begin with `serve_if_lobby`.
