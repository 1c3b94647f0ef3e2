//! Progress on stderr. On a terminal it moves and then vanishes; elsewhere it is one line.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub fn spinner(what: &str) -> ProgressBar {
    start(what, "{spinner:.cyan} {prefix} {elapsed:.dim} {wide_msg:.dim}")
}

pub fn bar(what: &str, steps: u64) -> ProgressBar {
    let bar = start(what, "{spinner:.cyan} {prefix} {bar:30.cyan/dim} {percent:>3}% {elapsed:.dim} {wide_msg}");
    bar.set_length(steps);
    bar
}

fn start(what: &str, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is ours").progress_chars("━╸─");
    let bar = ProgressBar::no_length().with_style(style).with_prefix(what.to_owned());
    if bar.is_hidden() {
        eprintln!("{what}…");
    } else {
        bar.enable_steady_tick(Duration::from_millis(100));
    }
    bar.with_finish(ProgressFinish::AndClear)
}
