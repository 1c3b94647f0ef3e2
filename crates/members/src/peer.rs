//! Calls to the other members.

use tutti_store::Fault;

use crate::boot::Boot;
use crate::message::{Envelope, Reply, Request};

/// `None` is a failure or a timeout. A reply belongs to one call, and so never reaches a later boot.
pub async fn call(boot: &Boot, to: u8, request: Request) -> Option<Reply> {
    try_call(boot, to, request).await?.ok()
}

/// The same, with the reason of a failure. `None` if the boot has ended.
pub async fn try_call(boot: &Boot, to: u8, request: Request) -> Option<Result<Reply, Fault>> {
    let envelope = Envelope { members: boot.members, from: Some(boot.number), to, request };
    let reply = boot.fenced(envelope.send(boot.machine.peer(to))).await?;
    Some(reply.inspect_err(|fault| tracing::debug!(to, %fault, "a call to a member failed")))
}
