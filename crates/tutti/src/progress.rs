//! Progress on stderr. On a terminal it moves and then vanishes; elsewhere it is one line.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::{HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};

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

/// Where no bar can be drawn, a long step says how far it is this often.
const LINE_PAUSE: Duration = Duration::from_secs(10);

/// Shows on a spinner what is being waited for. Where none can be drawn, a wait that lasts gets a line.
pub fn hindrances(spinner: &ProgressBar) -> impl FnMut(String) {
    let (mut last_line, mut said) = (Instant::now(), String::new());
    move |hindrance| {
        if spinner.is_hidden() && last_line.elapsed() >= LINE_PAUSE && hindrance != said {
            eprintln!("Still waiting: {hindrance}");
            (last_line, said) = (Instant::now(), hindrance.clone());
        }
        spinner.set_message(hindrance);
    }
}

/// A bar with the time left for each of a ceremony's steps, and afterwards a line with the time that it took.
#[derive(Default)]
pub struct Steps(Mutex<Option<Step>>);

struct Step {
    bar: ProgressBar,
    total: u64,
    done_before: u64,
    done: u64,
    began: Instant,
    last_line: Instant,
}

impl tutti_ceremony::Progress for Steps {
    fn begin(&self, title: &str, total: u64, done: u64) {
        let mut step = self.0.lock().expect("no thread panics with the lock");
        if let Some(share) = (100 * done).checked_div(total).filter(|_| done > 0) {
            eprintln!("{title}: {share}% was done before");
        }
        *step = (done < total).then(|| {
            let bar = bar(title, total).with_position(done);
            Step { bar, total, done_before: done, done, began: Instant::now(), last_line: Instant::now() }
        });
    }

    fn advance(&self, units: u64) {
        let mut current = self.0.lock().expect("no thread panics with the lock");
        let Some(step) = current.as_mut() else { return };
        step.done += units;
        let title = step.bar.prefix();
        let elapsed = step.began.elapsed();
        if step.done >= step.total {
            *current = None;
            return eprintln!("{title}: done in {elapsed:.1?}");
        }
        // Jobs end in waves, so the mean pace is a better guide than the latest.
        let left = elapsed.mul_f64((step.total - step.done) as f64 / (step.done - step.done_before).max(1) as f64);
        let left = format!("about {} left", HumanDuration(left));
        if step.bar.is_hidden() && step.last_line.elapsed() >= LINE_PAUSE {
            step.last_line = Instant::now();
            eprintln!("{title}: {}%, {left}", 100 * step.done / step.total);
        }
        step.bar.set_position(step.done);
        step.bar.set_message(left);
    }
}
