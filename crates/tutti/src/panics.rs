//! Reporting a node's panics without the values in their messages.
//!
//! Workers and coordinators run a circuit's code on private inputs, and a failed `assert_eq!` or `unwrap` there would
//! print them to the log. If the panic fails a batch, its whole message is in that batch's reason.

use std::backtrace::{Backtrace, BacktraceStatus};

/// From now on a panic prints where it happened, and its message only if that was fixed when the program was built.
pub fn withhold_values() {
    std::panic::set_hook(Box::new(|panic| {
        let fixed_message = panic.payload().downcast_ref::<&'static str>().copied();
        let message = fixed_message.unwrap_or("(the message is withheld, since it may quote a witness)");
        let place = panic.location().map(ToString::to_string).unwrap_or_default();
        let thread = std::thread::current();
        let mut text = format!("thread '{}' panicked at {place}:\n{message}\n", thread.name().unwrap_or("<unnamed>"));
        let backtrace = Backtrace::capture();
        if backtrace.status() == BacktraceStatus::Captured {
            text += &format!("{backtrace}\n");
        }
        crate::logs::write(text.as_bytes());
    }));
}
