//! A benchmark's results: each batch as it comes, then the summary, and the raw files.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Result;
use serde::Serialize;
use serde_json::json;
use tutti_client::Client;

use super::faults::Fault;
use super::queue::Queue;
use super::trial::Record;
use super::upload::Upload;
use super::usage::Usage;
use crate::files;
use crate::keys::Keys;
use crate::receipt::to_hex;

/// With fewer waits than this, a 99th percentile is just one of the worst three.
const P99_WAITS_MIN: usize = 300;
const HOUR_MS: f64 = 3.6e6;
const MIB: f64 = (1 << 20) as f64;

pub struct Report<'a> {
    keys: &'a Keys,
    client: Client,
    /// The queue's name, if the benchmark has several.
    label: Option<&'a str>,
    out: Option<(PathBuf, File)>,
    /// The cores of all the workers.
    cores: u32,
    records: Vec<Record>,
    /// What the timed batches cost by the kernel's count, if the cluster is local and no node was restarted.
    pub usage: Option<Usage>,
}

#[derive(Debug, PartialEq, Serialize)]
struct Waits {
    batches: usize,
    median_ms: f64,
    p99_ms: Option<f64>,
    worst_ms: f64,
}

/// The batches that were sent in one way. A wait from a seal is never put together with a whole upload's.
#[derive(Serialize)]
struct Kind {
    waits: Waits,
    waits_by_fault: BTreeMap<Fault, Waits>,
    cpu_ms_median: f64,
    outside_arithmetic_ms_median: f64,
}

impl Kind {
    fn of(records: &[&Record]) -> Kind {
        let mut by_fault = BTreeMap::<Fault, Vec<f64>>::new();
        for record in records {
            let fault = record.strike.as_ref().map_or(Fault::Calm, |strike| strike.fault);
            by_fault.entry(fault).or_default().push(record.wait_ms);
        }
        Kind {
            waits: Waits::of_records(records.iter().copied()),
            waits_by_fault: by_fault.into_iter().map(|(fault, waits)| (fault, Waits::of(waits))).collect(),
            cpu_ms_median: median(&mut Vec::from_iter(records.iter().filter_map(|record| stat(record, "/cpu_ms")))),
            outside_arithmetic_ms_median: median(&mut Vec::from_iter(
                records.iter().copied().filter_map(outside_arithmetic_ms),
            )),
        }
    }

    fn print(&self, whole: Option<&Kind>) {
        let by_fault = &self.waits_by_fault;
        if by_fault.keys().any(|&fault| fault != Fault::Calm) {
            by_fault.iter().for_each(|(fault, waits)| waits.print(&fault.name(), by_fault.get(&Fault::Calm)));
        }
        self.waits.print("wait", None);
        if let Some(whole) = whole {
            let (wait, cpu) = (self.waits.median_ms / whole.waits.median_ms, self.cpu_ms_median / whole.cpu_ms_median);
            println!("              {wait:.2} times a whole upload's wait, with {cpu:.2} times its CPU (medians)");
        }
        println!(
            "outside       {:.0} ms of the wait is not the workers' arithmetic (median)",
            self.outside_arithmetic_ms_median
        );
    }
}

impl<'a> Report<'a> {
    /// A queue that is one of several has its name on each line, and a folder of its own inside `out`.
    pub fn new(queue: &'a Queue, is_one_of_several: bool, cores: u32, out: Option<&Path>) -> Result<Self> {
        let Queue { name, client, keys, .. } = queue;
        let label = is_one_of_several.then_some(name.as_str());
        let open = |out: &Path| -> Result<_> {
            let dir = label.map_or(out.to_owned(), |name| out.join(name));
            let is_key_store = tutti_files::exists(dir.join("manifest.json"))?;
            anyhow::ensure!(!is_key_store, "{} holds keys; give --out another folder", dir.display());
            ["receipts", "timelines"].iter().try_for_each(|name| files::create_dir(&dir.join(name)))?;
            files::replace(&dir.join("verifying-key.hex"), (to_hex(keys.verifying_key()) + "\n").as_ref())?;
            files::replace(&dir.join("verifying-keys.txt"), tutti_keys::key_lines(&keys.verifying_keys()).as_ref())?;
            let lines = File::create(dir.join("batches.jsonl"))?;
            Ok((dir, lines))
        };
        println!("Proving {keys}{}.", label.map(|name| format!(", in the queue {name}")).unwrap_or_default());
        keys.warning().iter().for_each(|warning| println!("{warning}."));
        let client = client.clone().with_patience(crate::connection::BRIEFLY);
        Ok(Report { keys, client, label, out: out.map(open).transpose()?, cores, records: Vec::new(), usage: None })
    }

    /// Prints a batch's line.
    pub fn show(&self, record: &Record, remark: &str) {
        let remarks = Vec::from_iter(self.label.into_iter().chain(Some(remark).filter(|text| !text.is_empty())));
        print(record, self.cores, &remarks.join("; "));
    }

    pub async fn add(&mut self, record: Record, remark: &str) -> Result<()> {
        self.show(&record, remark);
        if let Some((dir, lines)) = &mut self.out {
            let id = record.batch_id;
            writeln!(lines, "{}", serde_json::to_string(&record)?)?;
            files::replace(&dir.join(format!("receipts/{id}.json")), &serde_json::to_vec(&record.receipt)?)?;
            // A timeline lives in its leader's memory, and may have gone with it.
            if let Ok(timeline) = self.client.timeline(id).await {
                files::replace(&dir.join(format!("timelines/{id}.json")), &serde_json::to_vec(&timeline)?)?;
            }
        }
        self.records.push(record);
        Ok(())
    }

    pub fn finish(&self) -> Result<()> {
        let mut by_upload = BTreeMap::<Upload, Vec<&Record>>::new();
        self.records.iter().for_each(|record| by_upload.entry(record.upload).or_default().push(record));
        let kinds: BTreeMap<_, _> = by_upload.iter().map(|(&upload, records)| (upload, Kind::of(records))).collect();

        let of_queue = self.label.map(|name| format!(" of {name}")).unwrap_or_default();
        println!("\nAll {} proofs{of_queue} verified, each for its batch's public inputs.\n", self.records.len());
        self.print_costs();
        let whole = kinds.get(&Upload::Whole);
        for (&upload, kind) in &kinds {
            if upload != Upload::Whole || kinds.len() > 1 {
                println!("\nThe {}:", upload.wait_name());
            }
            kind.print(whole.filter(|_| upload != Upload::Whole));
        }

        let Some((dir, _)) = &self.out else { return Ok(()) };
        let summary = json!({
            "circuit": self.keys.to_string(), "shape": self.keys.shape(), "warning": self.keys.warning(),
            "waits": whole.map(|whole| &whole.waits), "waits_by_fault": whole.map(|whole| &whole.waits_by_fault),
            "from_the_seal": BTreeMap::from_iter(kinds.iter().filter(|&(&upload, _)| upload != Upload::Whole)),
            "usage": self.usage, "outside_arithmetic_ms_median": whole.map(|whole| whole.outside_arithmetic_ms_median),
            "proofs_per_hour": proofs_per_hour(self.records.iter()), "cores": self.cores, "wait_over_balanced": median(&mut self.imbalances()),
        });
        files::replace(&dir.join("summary.json"), &serde_json::to_vec_pretty(&summary)?)
    }

    fn imbalances(&self) -> Vec<f64> {
        self.whole_uploads().map(|record| imbalance(record, self.cores)).collect()
    }

    /// Only these do all their work during their wait.
    fn whole_uploads(&self) -> impl Iterator<Item = &Record> {
        self.records.iter().filter(|record| record.upload == Upload::Whole)
    }

    /// Only a whole upload does all its work within its wait.
    fn print_balance(&self) {
        let mut imbalances = self.imbalances();
        if imbalances.is_empty() {
            return;
        }
        println!(
            "balance       the wait is {:.2} times the CPU time over {} cores (median), and at worst {:.2}",
            median(&mut imbalances),
            self.cores,
            maximum(&imbalances),
        );
        // On a crowded host the workers do not get the cores that they count on, and only this figure allows for it.
        let by_clock = self.whole_uploads().filter_map(|record| Some(record.wait_ms / stat(record, "/balanced_ms")?));
        println!(
            "              and {:.2} times the tasks' time by the clock (median)",
            median(&mut Vec::from_iter(by_clock))
        );
    }

    fn print_costs(&self) {
        let all = |figure: &str| self.records.iter().filter_map(|record| stat(record, figure)).collect::<Vec<_>>();
        let (typical, most) = (|figure: &str| median(&mut all(figure)), |figure| maximum(&all(figure)));
        let total = |figure| all(figure).iter().sum::<f64>();
        let (batches, slices) = (self.records.len() as f64, f64::from(self.keys.shape().active));
        let rounds: Vec<_> = (0..5).map(|round| format!("{:.0}", typical(&format!("/rounds_ms/{round}")))).collect();

        println!("rounds        {} ms (medians)", rounds.join(" + "));
        println!("combining     {:.0} ms of that, in the leader (median)", typical("/combining_ms"));
        println!("CPU           {:.0} ms a slice (median)", typical("/cpu_ms") / slices);
        self.print_balance();
        println!("memory        {:.0} MiB a worker, at most", most("/memory_peak_mib"));
        println!(
            "bytes sent    {:.0} a worker and {:.0} a slice, at most",
            most("/bytes_per_worker_max"),
            most("/bytes_per_slice_max")
        );
        println!("duplicate     {:.1}% of all the work", 100.0 * total("/work_duplicate") / total("/work"));
        // The repairs between faults are no part of the cluster's pace.
        if self.records.iter().all(|record| record.strike.is_none()) {
            println!("pace          a proof every {:.3} s", span_ms(self.records.iter()) / batches / 1e3);
        }
        if let Some(usage) = self.usage {
            println!(
                "by the kernel {:.0} ms of CPU a slice, and {:.0} ms a proof in the coordinators",
                usage.worker_cpu_ms / batches / slices,
                usage.coordinator_cpu_ms / batches,
            );
            println!(
                "              {:.1} MiB a worker at its peak, and {:.1} at most, with shared pages counted once",
                usage.worker_memory_bytes as f64 / MIB / usage.workers as f64,
                usage.worker_peak_bytes as f64 / MIB,
            );
        }
    }
}

/// Each queue's waits, and the pace of the whole fleet.
pub fn finish_several(reports: &[Report], out: Option<&Path>) -> Result<()> {
    // With several kinds of upload, each queue's own summary has them all, and this one has the first.
    let upload = reports.iter().flat_map(|report| &report.records).map(|record| record.upload).min();
    let is_counted = |record: &&Record| Some(record.upload) == upload;
    let waits = |report: &Report| Waits::of_records(report.records.iter().filter(is_counted));
    let by_queue = BTreeMap::from_iter(reports.iter().filter_map(|report| Some((report.label?, waits(report)))));
    let records = reports.iter().flat_map(|report| &report.records);
    let (all, proofs_per_hour) = (Waits::of_records(records.clone().filter(is_counted)), proofs_per_hour(records));
    println!("\nThe {}:", upload.unwrap_or(Upload::Whole).wait_name());
    by_queue.iter().for_each(|(name, waits)| waits.print(name, None));
    all.print("all queues", None);
    println!("pace          {proofs_per_hour:.1} proofs an hour, from the first upload to the last proof");

    let Some(dir) = out else { return Ok(()) };
    let summary =
        json!({ "upload": upload, "waits": all, "waits_by_queue": by_queue, "proofs_per_hour": proofs_per_hour });
    files::replace(&dir.join("summary.json"), &serde_json::to_vec_pretty(&summary)?)
}

/// The waits from the seal in each of a scenario's queues, however full the batches were, and in all of them.
pub fn finish_scenario(reports: &[Report], made_late: u32, out: Option<&Path>) -> Result<()> {
    let summarise = |name: &str, reports: &[Report]| {
        let records = Vec::from_iter(reports.iter().flat_map(|report| &report.records));
        let (kind, refusals) = (Kind::of(&records), records.iter().map(|record| record.refusals).sum::<u32>());
        let Kind { waits, outside_arithmetic_ms_median: outside, .. } = kind;
        let [p50, p99, worst, outside_s] = [Some(waits.median_ms), waits.p99_ms, Some(waits.worst_ms), Some(outside)]
            .map(|ms| ms.map_or("-".into(), |ms| format!("{:.3}", ms / 1e3)));
        let batches = waits.batches;
        println!("{name:<13} {batches:>7} {p50:>7} {p99:>7} {worst:>8} {outside_s:>10} {refusals:>9}");
        json!({ "waits": waits, "outside_arithmetic_ms_median": outside, "refusals": refusals })
    };
    let proofs: usize = reports.iter().map(|report| report.records.len()).sum();
    println!("\nAll {proofs} proofs verified, each for its batch's public inputs. The waits from the seal:\n");
    println!("queue         batches   p50 s   p99 s  worst s  outside s  refusals");
    let named = reports.iter().filter_map(|report| report.label.zip(Some(std::slice::from_ref(report))));
    let by_queue = BTreeMap::from_iter(named.map(|(name, report)| (name, summarise(name, report))));
    let all = summarise("all queues", reports);
    if made_late > 0 {
        println!(
            "\n{made_late} of the batches opened late, since this machine was slow to make them. The waits include that."
        );
    }
    let Some(dir) = out else { return Ok(()) };
    let summary = json!({ "all": all, "by_queue": by_queue, "made_late": made_late });
    files::replace(&dir.join("summary.json"), &serde_json::to_vec_pretty(&summary)?)
}

fn proofs_per_hour<'a>(records: impl Iterator<Item = &'a Record> + Clone) -> f64 {
    records.clone().count() as f64 * HOUR_MS / span_ms(records)
}

/// From the first upload to the last proof.
fn span_ms<'a>(records: impl Iterator<Item = &'a Record> + Clone) -> f64 {
    let start = records.clone().map(|record| record.started_unix_ms).min().unwrap_or(0);
    records.map(|record| (record.started_unix_ms - start) as f64 + record.wait_ms).fold(f64::NAN, f64::max)
}

impl Waits {
    fn of_records<'a>(records: impl IntoIterator<Item = &'a Record>) -> Waits {
        Waits::of(records.into_iter().map(|record| record.wait_ms).collect())
    }

    fn of(mut waits: Vec<f64>) -> Waits {
        let (batches, median_ms) = (waits.len(), median(&mut waits));
        let p99_ms = (batches >= P99_WAITS_MIN).then(|| waits[(batches * 99).div_ceil(100) - 1]);
        Waits { batches, median_ms, p99_ms, worst_ms: maximum(&waits) }
    }

    fn print(&self, name: &str, calm: Option<&Waits>) {
        let show = |ms: f64| match calm {
            Some(calm) => format!("{:.3} s ({:+.0}%)", ms / 1e3, (ms / calm.median_ms - 1.0) * 100.0),
            None => format!("{:.3} s", ms / 1e3),
        };
        let p99 = self.p99_ms.map(|ms| format!(", p99 {}", show(ms))).unwrap_or_default();
        println!("{name:<13} median {}{p99}, worst {}, of {}", show(self.median_ms), show(self.worst_ms), self.batches);
    }
}

pub fn print_heading() {
    println!("\nbatch   wait s  saved ms   wires product quotient  values opening   CPU s  ÷ balanced  bytes/worker");
}

/// One line under the heading. The rounds are in milliseconds.
pub fn print(record: &Record, cores: u32, remark: &str) {
    let figure = |name: &str| stat(record, name).unwrap_or(f64::NAN);
    let [r0, r1, r2, r3, r4] = std::array::from_fn(|round| figure(&format!("/rounds_ms/{round}")));
    let strike = record.strike.as_ref().map(|s| format!("{} {} at {:.0} ms", s.fault.name(), s.victim, s.at_ms));
    let stand_ins = (figure("/stand_ins") > 0.0).then(|| format!("stand-ins: {}", figure("/stand_ins")));
    let retries = (record.attempts > 1).then(|| format!("sent {} times, {} refused", record.attempts, record.refusals));
    let remark = (!remark.is_empty()).then(|| remark.to_owned());
    let upload = (record.upload != Upload::Whole).then(|| format!("from the seal, {}", record.upload));
    let remarks: Vec<_> = [upload, remark, strike, stand_ins, retries].into_iter().flatten().collect();
    println!(
        "{:>5} {:>8.3} {:>9.0} {r0:>7.0} {r1:>7.0} {r2:>8.0} {r3:>7.0} {r4:>7.0} {:>7.1} {:>11.2} {:>13.0}  {}",
        record.batch_id,
        record.wait_ms / 1e3,
        record.saved_ms,
        figure("/cpu_ms") / 1e3,
        imbalance(record, cores),
        figure("/bytes_per_worker_max"),
        remarks.join("; "),
    );
}

/// The wait over the balanced time, which is the workers' CPU time over their cores: the wait if none were ever idle.
fn imbalance(record: &Record, cores: u32) -> f64 {
    let share_withheld = record.strike.as_ref().map_or(0.0, |strike| strike.share_withheld);
    let cores = f64::from(cores) * (1.0 - share_withheld);
    stat(record, "/cpu_ms").map_or(f64::NAN, |cpu_ms| record.wait_ms / (cpu_ms / cores))
}

fn outside_arithmetic_ms(record: &Record) -> Option<f64> {
    Some(record.wait_ms - arithmetic_ms(&record.stats, record.upload)?)
}

/// What the tasks that were reported during a batch's wait would take, if they were spread evenly over all the cores.
fn arithmetic_ms(stats: &serde_json::Value, upload: Upload) -> Option<f64> {
    let work = stats["work"].as_f64().filter(|&work| work > 0.0)?;
    let work_before_wait = if upload == Upload::Whole { 0.0 } else { stats["work_before_seal"].as_f64()? };
    Some(stats["balanced_ms"].as_f64()? * (1.0 - work_before_wait / work))
}

fn stat(record: &Record, pointer: &str) -> Option<f64> {
    record.stats.pointer(pointer)?.as_f64()
}

/// Sorts `values` too.
fn median(values: &mut [f64]) -> f64 {
    values.sort_by(f64::total_cmp);
    if values.is_empty() { f64::NAN } else { values[(values.len() - 1) / 2].midpoint(values[values.len() / 2]) }
}

fn maximum(values: &[f64]) -> f64 {
    values.iter().copied().fold(f64::NAN, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_that_is_done_during_the_wait_counts_as_its_arithmetic() {
        let stats = json!({ "balanced_ms": 800.0, "work": 40.0, "work_before_seal": 10.0 });
        assert_eq!(
            [Upload::Whole, Upload::FULL].map(|upload| arithmetic_ms(&stats, upload)),
            [Some(800.0), Some(600.0)]
        );
        // A new leader may get nothing but replies that the workers have kept.
        assert_eq!(arithmetic_ms(&json!({ "balanced_ms": 0, "work": 0, "work_before_seal": 0 }), Upload::FULL), None);
    }

    #[test]
    fn a_percentile_is_given_only_when_it_means_something() {
        let waits = |count: u32| Waits::of((1..=count).rev().map(f64::from).collect());
        assert_eq!(waits(3), Waits { batches: 3, median_ms: 2.0, p99_ms: None, worst_ms: 3.0 });
        assert_eq!(waits(300), Waits { batches: 300, median_ms: 150.5, p99_ms: Some(297.0), worst_ms: 300.0 });
    }
}
