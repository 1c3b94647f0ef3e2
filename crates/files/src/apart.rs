//! The check that a wrong name destroys none of a command's own files.

use std::path::{Path, PathBuf};

use crate::{Error, Output, place_of};

/// Fails if writing `outputs` would replace another of them, any of `kept`, or a file inside one of those. Streams may
/// share a file, since each adds to it. Call this before anything is changed.
pub fn check_apart(outputs: &[Output], kept: &[PathBuf]) -> Result<(), Error> {
    let kept = kept.iter().map(PathBuf::as_path);
    let (streams, files): (Vec<_>, Vec<_>) = outputs.iter().partition(|output| output.is_stream());
    for stream in streams {
        if let Some(file) = files.iter().find(|file| stream.is_redirected_to(file.name())) {
            return Err(Error::SharedFile(file.name().into()));
        }
        check_spares(stream, kept.clone())?;
    }
    for (index, file) in files.iter().enumerate() {
        check_spares(file, kept.clone().chain(files[..index].iter().map(|earlier| earlier.name())))?;
    }
    Ok(())
}

fn check_spares<'a>(output: &Output, mut others: impl Iterator<Item = &'a Path>) -> Result<(), Error> {
    let Some(place) = output.place() else { return Ok(()) };
    match others.find(|other| place.starts_with(place_of(other)) || output.is_redirected_to(other)) {
        Some(other) => Err(Error::WouldDestroy { output: output.name().into(), what: other.display().to_string() }),
        None => Ok(()),
    }
}
