//! `tutti submit`: one batch in, and its id or its outcome out.

use std::io::{ErrorKind, Read};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::FutureExt;
use tutti_api::Acknowledgement;
use tutti_circuit::batch::is_intact;
use tutti_client::{BatchWriter, Client, Error, Rewind, State, Submitted};

use crate::blocking::blocking;
use crate::connection::{Connection, PATIENTLY};
use crate::unfinished::{self, Fate, Note};
use crate::{files, pipes, progress};

const READ_BYTES_MAX: usize = 1 << 20;
const KEY_BYTES_MAX: usize = 255;
/// How a coordinator's refusal of a malformed batch starts. Its status does not tell, since a gateway may answer 400 too.
const MALFORMED: &str = "the batch is malformed";

#[derive(clap::Args)]
pub struct Options {
    /// The batch. With - it is sent as it comes on the standard input, and the cluster starts on it before it ends.
    /// If it then gets no id, it is kept in a file
    file: PathBuf,
    /// Save the batch under this id, or not at all. Submitting it again is then safe, and batches keep their order
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..), conflicts_with = "idempotency_key")]
    id: Option<u64>,
    /// Wait for the outcome, and print it: a receipt, unless the batch failed
    // Gets the receipt in one command. Off, so that the next batch can be sent while this one is proven. Turn it on
    // when batches go one at a time. There is no gain to measure. No journal entry covers the switch; the client's is
    // journal/client.md.
    #[arg(long)]
    wait: bool,
    /// Prove it even if it does not start where the last proof ended, as after a reorg
    // Lets the chain go on from another state. Off, since a replayed or skipped batch would then be proven. Turn it
    // on for the one batch that follows a reorg. There is no gain to measure: journal/chain.md.
    #[arg(long)]
    rewind: bool,
    /// As --rewind, but only if the last proof ends at this state: its words as in a receipt, with commas between
    #[arg(long, value_name = "STATE", value_parser = Rewind::from_words, conflicts_with = "rewind")]
    rewind_from: Option<Rewind>,
    /// A name for a batch that has no --id. Submitting it again under that name gives the same id [default: a random
    /// one, or that of a run on the same file that gave no answer]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    connection: Connection,
}

impl Options {
    pub async fn run(self) -> Result<()> {
        let client = self.connection.client(PATIENTLY)?;
        let key = self.idempotency_key.clone().unwrap_or_else(unfinished::random_key);
        let mut note = None;
        let submitted = self.send(&client, &key, &mut note).await?;
        let key = note.as_ref().map_or(key, |note| note.key.clone());
        let Submitted { batch_id, lost_batch_id, .. } = match submitted {
            Err(
                error @ (Error::GaveUp { .. }
                | Error::InDoubt(_)
                | Error::Malformed(_)
                | Error::Rejected { may_have_acted: true, .. }),
            ) => {
                let flag = self.id.map_or(format!("--idempotency-key {key}"), |id| format!("--id {id}"));
                bail!("{error}. The batch may be saved; to be sure, submit it again with {flag}")
            }
            Err(error) => {
                // A refusal, as of a wrong token, says nothing of what an earlier run has saved.
                finish(note.filter(|note| !note.is_inherited));
                bail!(error)
            }
            Ok(submitted) => submitted,
        };
        if let Some(lost) = lost_batch_id {
            eprintln!("warning: this was batch {lost} until a restore lost it. That id may have a proof too");
        }
        if !self.wait {
            println!("{}", serde_json::to_string(&Acknowledgement { batch_id, lost_batch_id })?);
            finish(note);
            return Ok(());
        }

        let spinner = progress::spinner(&format!("Saved as batch {batch_id}; waiting for its proof"));
        let outcome = client.at_least(batch_id).outcome(batch_id).await;
        drop(spinner);
        let outcome = match outcome {
            Err(error @ (Error::OutcomeLost { .. } | Error::WentBack { .. })) => bail!(error),
            outcome => outcome.with_context(|| format!("batch {batch_id} is saved; see `tutti outcomes` later"))?,
        };
        println!("{}", serde_json::to_string(&outcome)?);
        finish(note);
        match outcome.state {
            State::Failed { reason } => bail!("batch {batch_id} failed: {reason}"),
            _ => Ok(()),
        }
    }

    /// The outer error is that the batch could not be read. A file with no id gets a `note`, unless the user has another key.
    async fn send(&self, client: &Client, key: &str, note: &mut Option<Note>) -> Result<Result<Submitted, Error>> {
        let rewind = self.rewind();
        let path = self.file.clone();
        let Some(mut pipe) = blocking(move || pipes::reader(&path)).await? else {
            let batch = Bytes::from(files::read(&self.file)?);
            if self.id.is_none() && self.idempotency_key.is_none() {
                *note = self.open_note(client, &batch, key)?;
            } else if self.id.is_none() {
                // With an earlier run's key, this run's answer ends that one too.
                let mut found = self.note_for(client, &batch).ok().flatten();
                finish(found.take_if(|note| !note.is_inherited));
                *note = found.filter(|note| note.key == key);
            }
            client.prefer_leader().await;
            if let Some(id) = self.id {
                return Ok(client.submit_as(id, batch, rewind).await);
            }
            while let Some(earlier) = note.as_ref().filter(|note| note.is_inherited && self.idempotency_key.is_none()) {
                match self.resume(client, batch.clone(), &earlier.key).await {
                    Ok((submitted, fate)) if is_to_send_anew(submitted.batch_id, &fate, &rewind)? => {
                        note.take().map_or(Ok(()), Note::finish).context("the batch was not sent anew")?;
                        *note = self.open_note(client, &batch, key)?;
                    }
                    resumed => return Ok(resumed.map(|(submitted, _)| submitted)),
                }
            }
            return Ok(client.submit_with(batch, note.as_ref().map_or(key, |note| &note.key), rewind).await);
        };
        // The cluster may refuse such a key before the seal, when there is no whole batch to keep.
        if !is_valid_key(key) {
            let mut batch = Vec::new();
            let read = blocking(move || pipe.read_to_end(&mut batch).map(|_| batch)).await;
            keep(&read.context("cannot read the batch")?);
            bail!("an --idempotency-key has 1 to {KEY_BYTES_MAX} printable ASCII characters, so nothing was sent");
        }
        client.prefer_leader().await;
        let (writer, upload) = match self.id {
            Some(id) => {
                let (writer, upload) = client.open_batch_as(id, rewind);
                (writer, upload.left_future())
            }
            None => {
                let (writer, upload) = client.open_batch(key, rewind);
                (writer, upload.right_future())
            }
        };
        let sealed = Arc::new(OnceLock::new());
        let for_thread = sealed.clone();
        let copying = tokio::task::spawn_blocking(move || copy(pipe, writer, &for_thread));
        let submitted = upload.await;
        if let Err(Error::Abandoned) = submitted {
            copying.await?.context("cannot read the batch, so nothing was saved")?;
        }
        if let (Err(error), Some(parts)) = (&submitted, sealed.get()) {
            let batch = parts.concat();
            // A malformed batch, such as one whose packer has failed, is of no use. But the damage may have come on its way.
            let is_refused =
                matches!(error, Error::Rejected { status: 400, detail, .. } if detail.starts_with(MALFORMED));
            if !is_refused || is_intact(&batch) {
                keep(&batch);
            }
        }
        Ok(submitted)
    }

    fn rewind(&self) -> Rewind {
        self.rewind_from.clone().unwrap_or(self.rewind.into())
    }

    fn note_for(&self, client: &Client, batch: &[u8]) -> Result<Option<Note>> {
        let queue = self.connection.queue.as_deref().unwrap_or(tutti_records::DEFAULT_QUEUE);
        Note::open(&self.file, batch, queue, self.rewind() != Rewind::No, client.token())
    }

    fn open_note(&self, client: &Client, batch: &[u8], key: &str) -> Result<Option<Note>> {
        let note = self.note_for(client, batch).context(
            "cannot tell whether an earlier run has saved this file, so nothing was sent; \
             mend the fault, or give --id or --idempotency-key",
        )?;
        if note.is_none() {
            eprintln!(
                "warning: no note of this run can be kept. If it is killed, repeat it with --idempotency-key {key}"
            );
        }
        Ok(note)
    }

    /// Sends the batch under an earlier run's key. It has a fate if that run has saved it.
    async fn resume(&self, client: &Client, batch: Bytes, key: &str) -> Result<(Submitted, Option<Fate>), Error> {
        let before = client.status().await?;
        let submitted = client.submit_with(batch, key, self.rewind()).await?;
        let id = submitted.batch_id;
        let fate = if id <= before.last_accepted { Some(unfinished::fate(client, &before, id).await?) } else { None };
        Ok((submitted, fate))
    }
}

/// Only a batch that is known to be void is sent again, and never with a rewind, which would abandon any later proofs.
fn is_to_send_anew(id: u64, fate: &Option<Fate>, rewind: &Rewind) -> Result<bool> {
    const VOID: &str = "has failed, or was cancelled or rewound";
    let why = match fate {
        None => return Ok(false),
        Some(Fate::Stands) => {
            eprintln!("An earlier run has saved this file, with the id {id}.");
            return Ok(false);
        }
        Some(Fate::Void) if *rewind == Rewind::No => {
            eprintln!("An earlier run's batch, {id}, {VOID}. The file is sent anew.");
            return Ok(true);
        }
        Some(Fate::Void) => &format!("that batch {VOID}, and a second rewind would abandon any later proofs"),
        Some(Fate::Unknown(why)) => why,
    };
    bail!(
        "an earlier run has saved this file as batch {id}, but {why}. Nothing new was saved. \
         To save the file a second time, give --id or a new --idempotency-key"
    )
}

fn finish(note: Option<Note>) {
    if let Some(Err(error)) = note.map(Note::finish) {
        eprintln!("warning: {error:#}");
    }
}

/// Whether a coordinator takes this idempotency key. HTTP drops the blanks around it.
fn is_valid_key(key: &str) -> bool {
    (1..=KEY_BYTES_MAX).contains(&key.trim().len()) && key.bytes().all(|byte| matches!(byte, b'\t' | b' '..=b'~'))
}

/// The end of the pipe seals the batch, and puts its parts in `sealed`.
fn copy(mut pipe: impl Read, mut writer: BatchWriter, sealed: &OnceLock<Vec<Bytes>>) -> std::io::Result<()> {
    let (mut buffer, mut parts) = (vec![0; READ_BYTES_MAX], Vec::new());
    loop {
        match pipe.read(&mut buffer) {
            Ok(0) => break,
            Ok(count) => {
                let part = Bytes::copy_from_slice(&buffer[..count]);
                writer.write(part.clone());
                parts.push(part);
            }
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
    }
    sealed.get_or_init(|| parts);
    writer.seal();
    Ok(())
}

/// A pipe cannot be read again, so this may be the only copy. It goes in the current folder, or else the temporary one.
fn keep(batch: &[u8]) {
    let name = format!("unsent-{:016x}.batch", rand::random::<u64>());
    let write = |path: PathBuf| files::replace_private(&path, batch).map(|()| path);
    match write(name.clone().into()).or_else(|_| write(std::env::temp_dir().join(name))) {
        Ok(path) => eprintln!("The batch is kept in {}. Submit that file, or delete it.", path.display()),
        Err(error) => eprintln!("warning: the batch could not be kept: {error:#}"),
    }
}
