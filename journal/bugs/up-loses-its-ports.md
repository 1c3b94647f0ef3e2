# `tutti up` did not resume at once, and could lose a stopped node's port

**How it showed.** With three coordinators, `tutti up` straight after a stop said "this cluster needs port 29512; free it". That
failed an end-to-end test now and then. Where the kernel's ephemeral range was widened, a node that was down could not come back,
since an outgoing connection had been given its port.

**Cause.** A launcher waits for each guard, but not for its etcd, and a killed launcher waits for nothing. The next launch tried each
remembered port once. A port was reserved only against other launchers, by a UDP socket.

**Fix.** A port that cannot move is awaited for up to 30 s. Each port is also held by a TCP socket that is bound and never listens,
so the kernel passes over it.

**Test.** `a_port_of_the_last_launch_is_awaited` and `a_reserved_port_is_given_to_no_other_socket_while_its_node_is_down`, in
`crates/tutti/src/local/ports.rs`.

**Cost.** Five more open files for each coordinator. If another program really has the port, the error comes after 30 s.
