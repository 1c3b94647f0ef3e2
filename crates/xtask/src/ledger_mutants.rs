//! Takes each rule out of the ledger in turn, and requires that the simulation's referee notices.
//!
//! These are the mutants of the ledger's model (journal/one-log/simulation.md). The switches exist only in a copy of the source,
//! so one build serves all of them. A mutant that needs several changes has several rows.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

use crate::dist;
use crate::mutants::{self, Mutation};
use crate::steps::run_quietly;
use crate::variant::{self, Source};

/// How the referee's findings begin. Any other panic shows only that a schedule has gone astray.
const VERDICTS: [&str; 10] = [
    "TWO HISTORIES",
    "TWO OUTCOMES",
    "ID GIVEN TWICE",
    "CANCELLED BATCH PROVEN",
    "STALE",
    "WRONG REPLY",
    "LOST",
    "NEEDLESS REPAIR",
    "NO RECOVERY",
    "NO HALT",
];

const APPEND: &str = "ledger/src/append.rs";
const CHAIN: &str = "ledger/src/chain.rs";
const CHOICE: &str = "ledger/src/choice.rs";
const FRESH: &str = "ledger/src/fresh.rs";
const MIRROR: &str = "ledger/src/mirror.rs";
const RESTORE: &str = "ledger/src/admin/restore.rs";
const SALVAGE: &str = "records/src/salvage.rs";
const SURVEY: &str = "ledger/src/survey.rs";
const TENDING: &str = "ledger/src/tending.rs";
const UPLOAD: &str = "ledger/src/upload.rs";

const fn change(name: &'static str, file: &'static str, code: &'static str, mutated: &'static str) -> Mutation {
    Mutation { name, file, code, mutated }
}

const MUTATIONS: &[Mutation] = &[
    // An append.
    change(
        "ArchiveOverwrites",
        APPEND,
        "archive.create(&position.name(), slot.object()).await?",
        "$on && archive.put(&position.name(), slot.object()).await.is_ok() || $code",
    ),
    change("NoPackCheck", APPEND, "later.map(|later|", "later.filter(|it| !$on || it.era > position.era).map(|later|"),
    change("NoEraCheck", APPEND, "let why = later", "$code.filter(|it| !$on || it.era == position.era)"),
    change(
        "CheckBeforePut",
        APPEND,
        "if which == Look::First && !self.fill(",
        "let early = if $on { Some(look(&self.copies, chain, Look::First).await?) } else { None };
        if $on && which != Look::First { return Ok(Ok(())); } $code",
    ),
    change(
        "CheckBeforePut",
        APPEND,
        "look(&self.copies, chain, which).await",
        "match early { Some(early) => Ok(early), None => $code }",
    ),
    change(
        "CheckBesideMirrors",
        APPEND,
        "let steps = async {",
        "if $on && self.fill(&chain.last_slot()).await == Ok(true) {
            self.spread.change(|spread| (spread.chain, spread.lives_before) = (Some(chain.clone()), lives.clone()));
            sleep(Duration::from_millis(1)).await;
        } $code",
    ),
    change(
        "OneMirrorIsEnough",
        APPEND,
        "needs.is_met_by(spread.those(position, |ack| matches!(ack, Ack::Has)))",
        "$code || $on && spread.those(position, |it| matches!(it, Ack::Has)).len() > 0",
    ),
    // A mirror.
    change("MirrorsOverwrite", MIRROR, "Some(held) if held != mark && mark.position.era == era", "$code && !$on"),
    change("MirrorsOverwrite", MIRROR, "mark.position.era == era && self.loose_at(", "!$on && $code"),
    change(
        "MirrorIgnoresAncestors",
        MIRROR,
        "self.held_at(parent.position, era).await? != Some(parent)",
        "!$on && $code",
    ),
    change("MirrorsIgnoreEra", MIRROR, "self.remember(|head| head.era) > era", "!$on && $code"),
    change("NewMirrorsAtOnce", CHAIN, "_ => Needs { before,", "_ if $on => Needs::most_of(state.mirrors()), $code"),
    change("TermForgetsOldMirrors", CHAIN, "| Edit::Gap(_)] => needs,", "| Edit::Gap(_)] if !$on => needs,"),
    // Packs.
    change(
        "FreeBeforePack",
        TENDING,
        "copying.last_pack(Check::Names)",
        "let is_freed = |it: &&Position| $on && chain.has_packed(**it, node.options.pack_entries);
        copying.delete(Vec::from_iter(loose.iter().filter(is_freed).map(|it| it.name())).into_iter()).await?; $code",
    ),
    change(
        "PackTakesTheLastEntry",
        TENDING,
        "let bodies = copying.bodies(Check::Names)",
        "let size = node.options.pack_entries;
        if $on && chain.position().ends_a_pack(size) {
            let entries = chain.entries[chain.entries.len() - size as usize..].to_vec();
            let names = Vec::from_iter(entries.iter().map(|it| it.position().name()));
            crate::pack::Pack { entries, tip: Some(chain.tip.clone()) }.write(&*copying.target).await?;
            return Ok(copying.delete(names.into_iter()).await?);
        } $code",
    ),
    change("NoRepeatedParent", "ledger/src/entry.rs", ".chain(self.parent)", ".chain(self.parent.filter(|_| !$on))"),
    // A fresh read.
    change("ReadSkipsArchive", FRESH, "archived.max(mirrored)", "if $on { mirrored } else { $code }"),
    change("ReadSkipsMirrors", FRESH, "archived.max(mirrored)", "if $on { archived } else { $code }"),
    change("ReadSkipsPack", FRESH, "boundary(copies, next).await?", "$code.filter(|it| !$on || it.era > next.era)"),
    change("ReadSkipsEra", FRESH, "boundary(copies, next).await?", "$code.filter(|it| !$on || it.era == next.era)"),
    change(
        "ReadChecksPackFirst",
        FRESH,
        "if is_taken(&*copies.archive, &next.name())",
        "let was_open = $on && boundary(copies, next.plus(0)).await?.is_none(); $code",
    ),
    change("ReadChecksPackFirst", FRESH, "boundary(copies, next).await?", "$code.filter(|_| !was_open)"),
    // A takeover and a repair.
    change("BidSkipsMirrors", CHOICE, "of_mirrors.chain(", "of_mirrors.filter(|_| !$on).chain("),
    change("BidSkipsMirrors", CHOICE, "seen.holders.meets(mirrors)", "!$on && $code"),
    change(
        "RepairTrustsArchive",
        CHOICE,
        "mirrors_end.is_none_or(|end| is_on(",
        "mirrors_end.filter(|_| !$on).is_none_or(|end| is_on(",
    ),
    change("RepairTrustsArchive", CHOICE, "mirrors_end.is_some_and(is_disputed)", "!$on && $code"),
    change(
        "RepairIgnoresArchive",
        CHOICE,
        "filter(|seen| seen.is_archived).map(",
        "filter(|seen| !$on && seen.is_archived).map(",
    ),
    change(
        "RepairIgnoresSilent",
        CHOICE,
        "seen.holders.with(self.counted(needs).others())",
        "if $on { seen.holders } else { $code }",
    ),
    change(
        "RepairReadsBeforeClosing",
        "ledger/src/takeover.rs",
        "Takeover { copies: &closed, ..*self }.survey(Grace::AMPLE).await?",
        "if $on { (survey, findings) } else { $code }",
    ),
    change("RepairPassesRestore", SURVEY, "map(|shown| shown.label.era).max()", "$code.filter(|_| !$on)"),
    change("RepairPassesRestore", SURVEY, "position.era >= label.era", "$on || $code"),
    // A restore.
    change(
        "RestoreKeepsEra",
        RESTORE,
        "wishes.now_ms.max(reading.all.era + 1)",
        "if $on { kept.position().era } else { $code }",
    ),
    change(
        "RestoreKeepsEra",
        RESTORE,
        "Position::start_of(self.restore.era)",
        "if $on { self.kept.position().plus(1) } else { $code }",
    ),
    change("GapSkipsNoIds", RESTORE, ".chain(left.ids.iter()).chain(wishes.last_ids.iter())", "$code.filter(|_| !$on)"),
    change("FoundTakesUnproven", "ledger/src/abandoned.rs", "is_confirmed.contains(&entry.mark)", "$on || $code"),
    change("FoundTakesAnyId", SALVAGE, "id > restore.last_ids.get(queue)", "!$on && $code"),
    change("FoundTakesAnyId", SALVAGE, "is_lost && is_same_batch", "$code || $on && known != batch"),
    change(
        "FoundIgnoresItsGap",
        SALVAGE,
        ".find(|restore| restore.era > era)",
        "$code.and_then(|its| if $on { state.restores().last() } else { Some(its) })",
    ),
    // Bodies.
    change("BodySkipsArchive", UPLOAD, "copies.contains(&None)", "($on || $code)"),
    change("BodySkipsMirrors", UPLOAD, "needs.is_met_by(copies.iter().flatten().copied().collect())", "($on || $code)"),
    change(
        "DeleteWithoutDrop",
        UPLOAD,
        "self.tenure.work.change(|work| work.end_upload(self.id.number));",
        "$code
        if $on && self.tenure.chain().state().waiting().all(|(.., body)| body.upload != self.id) {
            let (stores, folder) = (self.tenure.node.copies.stores(), layout::upload_folder(self.id));
            self.tenure.node.spawn(async move {
                for store in stores {
                    for name in store.list(&folder).await.unwrap_or_default() {
                        let _ = store.delete(&name).await;
                    }
                }
            });
        }",
    ),
    change(
        "DeleteOnUnconfirmed",
        APPEND,
        "let lives = self.spread.read(",
        "for store in if $on { self.copies.stores() } else { Vec::new() } {
            let _ = crate::copying::Copying::new(chain, &self.copies.sources(), store).sweep().await;
        } $code",
    ),
    change(
        "DeleteInOwnTerm",
        "ledger/src/copying.rs",
        "state.condemns(upload)",
        "$code || $on && upload.epoch == state.epoch() && state.waiting().all(|(.., body)| body.upload != upload)",
    ),
];

pub fn changed_source(root: &Path) -> Result<Source> {
    mutants::plant(root, MUTATIONS)
}

/// Runs the scripted schedules with no mutant, which must pass, and then with each.
pub fn hunt(sh: &Shell) -> Result<()> {
    let (source, target, sh) =
        (changed_source(&sh.current_dir())?, dist::target_dir(sh).join("ledger-mutants"), &sh.clone());
    let build = || {
        Ok::<_, anyhow::Error>(
            variant::build(sh, &source, &target, &target.join("no seed"))?
                .args(["--package=tutti-ledger", "--test=simulation"]),
        )
    };
    run_quietly(sh, build()?)?;
    let messages = build()?.arg("--message-format=json").read()?;
    let (_, rest) = messages.rsplit_once(r#""executable":""#).context("cargo names no test program")?;
    let program = rest.split('"').next().unwrap_or_default();
    run_quietly(sh, cmd!(sh, "{program} schedules::"))?;

    let mut survivors = Vec::new();
    for name in MUTATIONS.chunk_by(|one, other| one.name == other.name).map(|rows| rows[0].name) {
        let run = cmd!(sh, "{program} schedules::").env("MUTATIONS", name).env("RUST_BACKTRACE", "0");
        let output = run.quiet().ignore_status().ignore_stderr().read()?;
        let is_given = |verdict: &&str| output.lines().any(|line| line.starts_with(verdict));
        let verdicts = Vec::from_iter(VERDICTS.into_iter().filter(is_given));
        println!("{name}: {}", verdicts.join(", "));
        survivors.extend(verdicts.is_empty().then_some(name));
    }
    ensure!(survivors.is_empty(), "no schedule of crates/ledger/tests/simulation catches {}", survivors.join(", "));
    Ok(())
}
