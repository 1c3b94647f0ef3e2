//! The key threads: they keep on disk the keys that the leader named.

use std::time::{Duration, Instant};

use tracing::{error, info};
use tutti_keys::{Cache, NamedCurve};
use tutti_scheduler::{Agenda, KeyChore};

use crate::desk::Desk;

const RETRY_PAUSE: Duration = Duration::from_secs(2);

pub(crate) fn serve<C: NamedCurve>(desk: &Desk, cache: &Cache) -> ! {
    loop {
        match desk.wait_for(Agenda::next_key_chore) {
            KeyChore::Delete(slice) => cache.remove(slice),
            KeyChore::Fetch(slice) => {
                let started = Instant::now();
                if let Err(error) = cache.fetch::<C>(slice) {
                    error!(slice, "{error}");
                    std::thread::sleep(RETRY_PAUSE);
                    continue;
                }
                info!(slice, ms = started.elapsed().as_millis(), "fetched a key");
                desk.update(|agenda, reports| agenda.key_fetched(slice, reports));
            }
        }
    }
}
