//! The fields with which an upload is resumed, and with which its client finds the next leader. docs/openapi.yaml describes
//! them. The first two are those of the IETF's draft-ietf-httpbis-resumable-upload.

/// How many of a body's first bytes a coordinator holds, or a request leaves out.
pub const UPLOAD_OFFSET: &str = "upload-offset";

/// `?1` on a request that has all the rest of its body, and on an answer that is about the batch.
pub const UPLOAD_COMPLETE: &str = "upload-complete";

/// The [`ContentDigest`](crate::ContentDigest) of the bytes that a request leaves out.
pub const PREFIX_DIGEST: &str = "tutti-prefix-digest";

/// The field of RFC 9530 for the digest of a whole body, on a request that has only a part.
pub const REPR_DIGEST: &str = "repr-digest";

/// The least that is worth resuming. A coordinator holds nothing of a shorter body.
pub const RESUMABLE_BYTES_MIN: usize = 1 << 20;

/// The most that `POST /v1/trial` takes.
pub const TRIAL_BYTES: usize = 1 << 20;

/// The header in which `/readyz` tells a caller with a token its coordinator's [`Role`].
pub const ROLE_HEADER: &str = "tutti-role";

/// What a coordinator takes itself for. That only tells a client where to send first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It leads.
    Leader,
    /// It passes uploads on.
    Standby,
    /// It has not lately heard from most coordinators, so the others may have a leader that it cannot reach.
    CutOff,
}

impl Role {
    /// As in [`ROLE_HEADER`].
    pub fn name(self) -> &'static str {
        ["leader", "standby", "cut-off"][self as usize]
    }

    /// The role of this name, if this release knows it.
    pub fn named(name: &[u8]) -> Option<Role> {
        [Role::Leader, Role::Standby, Role::CutOff].into_iter().find(|role| role.name().as_bytes() == name)
    }
}
