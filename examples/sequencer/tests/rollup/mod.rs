//! The sequencer of the circuit `rollup`, as its users and its operator see it.

mod chain;
mod crashes;
mod damage;
mod nodes;
mod routes;
mod stand_ins;

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::{LazyLock, MutexGuard};

use libtest_mimic::{Failed, Trial};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tutti_payments::parts::signature::{Secret, Signed, keys};
use tutti_payments::{Kind, Operation, Packable, RollupRules, State, parse_operations};

use self::stand_ins::World;
use crate::{Running, eventually};

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap());

pub fn trials() -> impl Iterator<Item = Trial> {
    macro_rules! named {
        ($($module:ident::$test:ident),* $(,)?) => {
            [$((concat!("rollup::", stringify!($test)), $module::$test as fn())),*]
        };
    }
    let tests = named![
        chain::a_reorg_costs_nothing_before_finality_and_only_the_changed_request_after,
        chain::a_block_is_proven_again_when_a_change_of_keys_within_the_notice_is_called_off,
        damage::the_loss_of_the_last_acknowledged_line_stops_it,
        nodes::a_stranger_whose_copied_sign_up_is_settled_is_paid_nothing_more,
        crashes::nothing_that_was_acknowledged_is_lost_to_a_kill,
        crashes::a_torn_tail_is_left_out_and_other_damage_stops_it,
        crashes::a_rewind_puts_back_all_that_did_not_depend_on_a_changed_request,
        crashes::a_rewind_waits_for_requests_that_a_reorg_has_only_moved,
        crashes::it_serves_only_a_contract_that_can_settle_its_blocks,
        damage::a_flipped_bit_anywhere_stops_it_or_loses_nothing,
        damage::a_folder_with_no_checksums_opens_whole_and_is_checked_by_other_means,
        damage::a_file_that_cannot_be_looked_at_is_not_absent,
        damage::it_waits_for_whoever_holds_the_state,
        damage::a_smaller_capacity_limits_only_new_blocks,
        nodes::a_node_that_is_behind_or_on_an_orphan_only_delays_it,
        nodes::a_start_goes_on_through_a_node_that_limits_it,
        nodes::a_restart_does_not_wait_for_a_silent_node,
        nodes::an_old_copy_waits_for_its_node,
        nodes::a_start_after_an_alarm_waits_for_its_node,
        nodes::a_bar_ends_only_if_the_same_owner_signs_up_again,
        nodes::an_index_that_has_changed_hands_is_never_paid,
        nodes::blocks_that_are_settled_outlast_a_rewind,
        routes::a_new_rollup_needs_keys_that_can_keep_up_with_requests,
        routes::a_bad_operation_is_refused_by_itself_with_its_reason,
        routes::requests_wait_for_finality_or_a_day_and_for_nothing_else,
        routes::sizes_rates_and_the_backlog_have_limits,
    ];
    let known_issues = named![nodes::a_rebuilt_folder_waits_for_a_node_that_lacks_a_batch_of_payments,];
    let passing = tests.into_iter().map(|(name, test)| {
        Trial::test(name, move || {
            test();
            Ok(())
        })
    });
    passing.chain(known_issues.into_iter().map(|(name, test)| Trial::test(name, move || expect_failure(test))))
}

/// What `#[should_panic]` is to an ordinary test.
fn expect_failure(test: fn()) -> Result<(), Failed> {
    let panic = std::panic::catch_unwind(test).err().ok_or("the bug is gone; delete its known issue")?;
    let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
    message.filter(|it| it.contains("known issue: ")).map(drop).ok_or("it has failed for another reason".into())
}

fn secret(account: u32) -> Secret {
    (account + 10).into()
}

fn request(kind: Kind, account: u32, amount: u64) -> Operation {
    let key = if kind == Kind::SignUp { keys(&[secret(account)])[0] } else { Default::default() };
    Operation { kind, from: account, to: account, amount, key, ..Operation::default() }
}

fn signed_for(domain: u128, draft: Operation) -> Operation {
    Operation { signature: Signed::new(secret(draft.from), draft.message(domain)).signature, ..draft }
}

/// With the least fee, and no signature.
fn draft(from: u32, to: u32, amount: u64, nonce: u32) -> Operation {
    Operation { kind: Kind::Payment, from, to, amount, fee: 10, nonce, ..Operation::default() }
}

fn signed(draft: Operation) -> Operation {
    signed_for(stand_ins::domain(), draft)
}

fn payment(from: u32, to: u32, amount: u64, nonce: u32) -> Operation {
    signed(draft(from, to, amount, nonce))
}

fn text(operation: &Operation) -> String {
    RollupRules::to_json_line(operation)
}

fn sequencer(dir: &Path, args: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_sequencer"));
    command.arg("rollup").args(args.split_whitespace()).current_dir(dir).env("RAYON_NUM_THREADS", "2");
    command.env("TOKIO_WORKER_THREADS", "2");
    command
}

/// A sequencer that is serving.
struct Serving {
    process: Running,
    api: Api,
}

impl Serving {
    fn start(mut command: Command) -> Self {
        let mut process = Running(command.stdout(Stdio::piped()).spawn().unwrap());
        let line = BufReader::new(process.0.stdout.take().unwrap()).lines().next().expect("it has exited").unwrap();
        Serving {
            process,
            api: Api { url: line.strip_prefix("Listening on ").unwrap().into(), http: stand_ins::http() },
        }
    }

    /// Waits until it exits by itself, and returns what it said. Its standard error must be a pipe.
    fn last_words(mut self) -> String {
        let said = std::io::read_to_string(self.process.0.stderr.take().unwrap()).unwrap();
        assert_eq!(self.process.0.wait().unwrap().code(), Some(1), "{said}");
        said
    }
}

#[derive(Clone)]
struct Api {
    url: String,
    http: reqwest::Client,
}

impl Api {
    /// `None` if no answer came.
    fn ask(&self, request: reqwest::RequestBuilder) -> Option<(u16, Value)> {
        RUNTIME.block_on(async {
            let answer = request.send().await.ok()?;
            let status = answer.status().as_u16();
            assert_eq!(answer.headers().contains_key("retry-after"), status == 429 || status == 503);
            Some((status, serde_json::from_slice(&answer.bytes().await.ok()?).unwrap()))
        })
    }

    fn try_post(&self, body: &str) -> Option<(u16, Value)> {
        self.ask(self.http.post(format!("{}/operations", self.url)).body(body.to_owned()))
    }

    fn post(&self, body: &str) -> (u16, Value) {
        self.try_post(body).unwrap()
    }

    /// Returns its block.
    #[track_caller]
    fn takes(&self, operation: &Operation) -> u64 {
        let (_, answer) = self.post(&text(operation));
        answer["block"].as_u64().unwrap_or_else(|| panic!("{answer}"))
    }

    fn get(&self, route: &str) -> Value {
        self.ask(self.http.get(format!("{}/{route}", self.url))).unwrap().1
    }

    fn balance(&self, account: u32) -> u64 {
        self.get(&format!("accounts/{account}"))["balance"].as_str().unwrap().parse().unwrap()
    }
}

/// A sequencer's folder, with stand-ins for the chain and the cluster.
struct Sandbox {
    world: stand_ins::Shared,
    args: String,
    dir: TempDir,
}

const BALANCE: u64 = 1_000_000;

impl Sandbox {
    /// So many accounts have signed up, each with [`BALANCE`], and that is final.
    fn new(capacity: u32, accounts: u32) -> Self {
        let world = stand_ins::Shared::new(
            World {
                params: json!({ "capacity": capacity, "per_slice": 4 }),
                settled: State::empty(0).checkpoint_words(),
                requests: (1..=accounts).map(|account| request(Kind::SignUp, account, BALANCE)).collect(),
                finalized: accounts as usize,
                ..World::default()
            }
            .into(),
        );
        let dir = TempDir::new().unwrap();
        Sandbox { args: RUNTIME.block_on(stand_ins::serve(world.clone(), dir.path())), world, dir }
    }

    fn world(&self) -> MutexGuard<'_, World> {
        self.world.lock().unwrap()
    }

    /// Unless the flags say otherwise, only a restart or its capacity closes a block, and the rate has no limit to speak of.
    fn run(&self, flags: &str) -> Command {
        let usual = ["--cadence 3600", "--rate 1000000"].into_iter().filter(|flag| !flags.contains(&flag[..6]));
        let usual = Vec::from_iter(usual).join(" ");
        sequencer(self.dir.path(), &format!("run {} --listen 127.0.0.1:0 {usual} {flags}", self.args))
    }

    fn serve(&self, flags: &str) -> Serving {
        Serving::start(self.run(flags))
    }

    /// A run whose output goes to a file, and a way to wait for words there.
    fn start_logged(&self, flags: &str) -> (Running, impl Fn(&str) -> String + use<>) {
        let path = self.dir.path().join("log");
        let log = std::fs::File::create(&path).unwrap();
        let process = Running(self.run(flags).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap());
        let says = move |words: &str| {
            let rest =
                || Some(std::fs::read_to_string(&path).ok()?.split_once(words)?.1.split_once('\n')?.0.to_owned());
            eventually(&format!("it says `{words}`"), || rest().is_some());
            rest().unwrap()
        };
        (process, says)
    }

    /// Has the contract settle the folder's first blocks.
    fn settle(&self, blocks: &[Vec<Operation>]) {
        let (mut state, operations) = (State::<RollupRules>::empty(0), blocks.concat());
        state.apply(&operations).unwrap();
        let mut world = self.world();
        world.head = operations.iter().filter(|operation| !operation.kind.is_signed()).count();
        world.settled = state.checkpoint_words();
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join("rollup").join(name)
    }

    /// Waits until the sequencer has acted on all that the chain has now.
    fn wait_for_a_look(&self) {
        let looks = self.world().looks;
        eventually("the sequencer has looked", || self.world().looks >= looks + 2);
    }

    /// The closed blocks, having checked that the packer takes them all, signatures included.
    fn blocks(&self) -> Vec<Vec<Operation>> {
        let paths =
            (1..).map(|block| self.path(&format!("blocks/{block}.json"))).take_while(|path| path.try_exists().unwrap());
        let blocks =
            Vec::from_iter(paths.map(|path| parse_operations::<RollupRules>(as_of_old(&path).as_bytes()).unwrap()));
        let mut state = State::empty(stand_ins::domain());
        state.packer(Default::default()).extend(&blocks.concat()[..]).or_else(ignore_bridge_full).unwrap();
        blocks
    }
}

/// A file of the sequencer's as the first release wrote it, with no checksums and no owners.
fn as_of_old(path: &Path) -> String {
    let mut text = std::fs::read_to_string(path).unwrap();
    for (field, closing) in [(r#","check":""#, '"'), (r#","owners":{"#, '}')] {
        while let Some((before, after)) = text.split_once(field) {
            text = [before, after.split_once(closing).unwrap().1].concat();
        }
    }
    text
}

/// The stand-in cancels nothing, so the sequencer must not know of any batch.
fn rewinding(sandbox: &Sandbox, block: u64) -> Command {
    let _ = std::fs::remove_file(sandbox.path("sealed.json"));
    sequencer(sandbox.dir.path(), &format!("rewind {block}"))
}

fn rewind(sandbox: &Sandbox, block: u64) {
    crate::succeeds(rewinding(sandbox, block));
}

/// The packer says so only once all the operations have passed.
fn ignore_bridge_full(error: tutti_payments::PackError) -> Result<(), tutti_payments::PackError> {
    if error == tutti_payments::PackError::BridgeFull { Ok(()) } else { Err(error) }
}
