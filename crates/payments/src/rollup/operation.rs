//! The five operations, and the rules that make one valid.
//!
//! ```text
//! record    from + 2^24·to + 2^48·amount + 2^106·fee + 2^124·kind
//! message   record + 2^127·nonce + 2^159·domain
//! ```

use ark_ff::{AdditiveGroup, BigInt, PrimeField, Zero};
use bytes::BufMut;
use tutti_circuit::BatchError;
use tutti_circuit::batch::{Reader, WORD_BYTES, malformed, to_word};

use crate::parts::Fr;
use crate::parts::signature::Signed;
use crate::record::{AMOUNT_SHIFT, RECORD_BITS, TO_SHIFT};
use crate::{AMOUNT_BITS, DEPTH, DOMAIN_BITS, FEE_BITS, Funds, Invalid, Leaf, Signature};

/// What a fee counts.
pub const FEE_UNIT_GWEI: u64 = 10;

pub(super) const FEE_SHIFT: u32 = AMOUNT_SHIFT + AMOUNT_BITS;
pub(super) const KIND_SHIFT: u32 = FEE_SHIFT + FEE_BITS;
pub(super) const NONCE_SHIFT: u32 = RECORD_BITS;
pub(super) const DOMAIN_SHIFT: u32 = NONCE_SHIFT + u32::BITS;
/// In a batch: the kind, the sender, the receiver, the amount, the fee, the nonce, and a signature or a key.
pub(super) const BYTES: usize = 25 + 3 * WORD_BYTES;

/// What an operation does. The last three are *requests*: they have no signature, and come from the bridge's queue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Kind {
    /// `from` loses the amount and the fee, and `to` gains the amount.
    #[default]
    Payment = 1,
    /// `from` loses the amount and the fee, and the bridge owes it the amount.
    Withdrawal,
    /// `from` loses the amount, which is all that it has, and the bridge owes it that.
    Exit,
    /// `to` gains the amount.
    Deposit,
    /// `from` had no key, and gets one. `to` gains the amount.
    SignUp,
}

impl Kind {
    /// In the order of their numbers, which start at 1.
    pub const ALL: [Kind; 5] = [Kind::Payment, Kind::Withdrawal, Kind::Exit, Kind::Deposit, Kind::SignUp];

    /// Whether it needs the sender's signature and nonce.
    pub fn is_signed(self) -> bool {
        matches!(self, Kind::Payment | Kind::Withdrawal)
    }

    fn numbered(number: u8) -> Option<Self> {
        Kind::ALL.into_iter().find(|&kind| kind as u8 == number)
    }
}

/// An operation of the circuit `rollup`. Accounts are named by their place in the tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Operation {
    /// What it does.
    pub kind: Kind,
    /// The sender.
    pub from: u32,
    /// The receiver. A bridge takes a request only if this is the sender.
    pub to: u32,
    /// How much, in gwei. It may be zero.
    pub amount: u64,
    /// In tens of gwei. A request has none.
    pub fee: u32,
    /// The sender's nonce before this operation. A request's is ignored.
    pub nonce: u32,
    /// The `x` of a sign-up's key. Any other operation's is ignored.
    pub key: Fr,
    /// The sender's signature. A request's is ignored.
    pub signature: Signature<Fr>,
}

impl Operation {
    /// What is published, and what the payments hash takes in. A field that is too large is cut short.
    pub fn record(&self) -> u128 {
        let field = |value: u64, bits: u32, shift: u32| u128::from(value % (1 << bits)) << shift;
        field(self.from.into(), DEPTH as u32, 0)
            | field(self.to.into(), DEPTH as u32, TO_SHIFT)
            | field(self.amount, AMOUNT_BITS, AMOUNT_SHIFT)
            | field(self.fee.into(), FEE_BITS, FEE_SHIFT)
            | (self.kind as u128) << KIND_SHIFT
    }

    /// The operation that has this record, but with no nonce, key or signature. `None` if it names no kind.
    pub fn of_record(record: u128) -> Option<Self> {
        let field = |bits: u32, shift: u32| ((record >> shift) % (1 << bits)) as u64;
        Some(Operation {
            kind: Kind::numbered((record >> KIND_SHIFT) as u8)?,
            from: field(DEPTH as u32, 0) as u32,
            to: field(DEPTH as u32, TO_SHIFT) as u32,
            amount: field(AMOUNT_BITS, AMOUNT_SHIFT),
            fee: field(FEE_BITS, FEE_SHIFT) as u32,
            ..Operation::default()
        })
    }

    /// What the sender signs. The domain has [`DOMAIN_BITS`].
    pub fn message(&self, domain: u128) -> Fr {
        message(self.record(), if self.kind.is_signed() { self.nonce } else { 0 }, domain)
    }

    /// Its words in the bridge list: its record, and a sign-up's key or zero. A payment has none.
    pub fn bridge_words(&self) -> Option<[Fr; 2]> {
        let key = if self.kind == Kind::SignUp { self.key } else { Fr::ZERO };
        (self.kind != Kind::Payment).then(|| [self.record().into(), key])
    }

    /// The fee, in gwei.
    pub fn fee_gwei(&self) -> u64 {
        u64::from(self.fee) * FEE_UNIT_GWEI
    }

    /// What the sender loses.
    pub(crate) fn taken(&self) -> u64 {
        let amount = if matches!(self.kind, Kind::Deposit | Kind::SignUp) { 0 } else { self.amount };
        amount.saturating_add(self.fee_gwei())
    }

    /// What the receiver gains.
    pub(crate) fn given(&self) -> u64 {
        if matches!(self.kind, Kind::Withdrawal | Kind::Exit) { 0 } else { self.amount }
    }

    /// What a plain slice checks. A request has a signature by the secret 1, since no slot may skip its challenge.
    pub(super) fn signed(&self, sender: &Leaf<Fr>, domain: u128) -> Signed {
        let message = self.message(domain);
        if !self.kind.is_signed() {
            return Signed::by_one(message);
        }
        Signed { key: sender.keys[self.from as usize % 2], message, signature: self.signature }
    }

    pub(super) fn debit(&self, sender: &mut Leaf<Fr>) {
        let side = self.from as usize % 2;
        let Funds { nonce, balance } = sender.funds[side];
        let nonce = nonce.saturating_add(self.kind.is_signed().into());
        sender.funds[side] = Funds { nonce, balance: balance.saturating_sub(self.taken()) };
        if self.kind == Kind::SignUp {
            sender.keys[side] = self.key;
        }
    }

    /// The gates do not refuse a credit that is too large, since a bridge keeps all balances together below that.
    pub(super) fn check(&self, sender: Option<Leaf<Fr>>, receiver: Option<Leaf<Fr>>) -> Result<(), Invalid> {
        let &Operation { kind, from, to, amount, fee, nonce, key, .. } = self;
        let exists =
            |leaf: Option<_>, index: u32| leaf.filter(|_| index >> DEPTH == 0).ok_or(Invalid::NoAccount { index });
        let (sender, receiver) = (exists(sender, from)?, exists(receiver, to)?);
        let (old_key, Funds { nonce: expected, balance }) =
            (sender.keys[from as usize % 2], sender.funds[from as usize % 2]);
        let is_too_large = |gwei: u64| gwei >> AMOUNT_BITS != 0;
        let left = balance.saturating_sub(self.taken());
        let credited = if from == to { left } else { receiver.funds[to as usize % 2].balance };
        let rules = [
            (is_too_large(amount), Invalid::Amount { amount }),
            (fee >> FEE_BITS != 0, Invalid::Fee { fee }),
            (!kind.is_signed() && fee != 0, Invalid::FeeOnRequest),
            (kind.is_signed() && old_key.is_zero(), Invalid::NoKey { index: from }),
            (kind.is_signed() && nonce != expected, Invalid::Nonce { nonce, expected }),
            (kind.is_signed() && nonce == u32::MAX, Invalid::NoncesUsedUp),
            (self.taken() > balance, Invalid::Overdraft { amount: self.taken(), balance }),
            (kind == Kind::Exit && left != 0, Invalid::PartialExit { amount, balance }),
            (kind == Kind::SignUp && !old_key.is_zero(), Invalid::HasKey { index: from }),
            (kind == Kind::SignUp && key.is_zero(), Invalid::KeyOfZero),
            (is_too_large(left), Invalid::Balance { index: from }),
            (is_too_large(sender.funds[1 - from as usize % 2].balance), Invalid::Balance { index: from ^ 1 }),
            (is_too_large(credited.saturating_add(self.given())), Invalid::Balance { index: to }),
        ];
        rules.into_iter().find(|&(is_broken, _)| is_broken).map_or(Ok(()), |(_, why)| Err(why))
    }

    pub(super) fn put(&self, bytes: &mut Vec<u8>) {
        let &Operation { kind, from, to, amount, fee, nonce, key, signature: Signature { r8: [x, y], s } } = self;
        bytes.put_u8(kind as u8);
        bytes.put_u32(from);
        bytes.put_u32(to);
        bytes.put_u64(amount);
        bytes.put_u32(fee);
        bytes.put_u32(nonce);
        let words = if kind.is_signed() { [x, y, s] } else { [key, Fr::ZERO, Fr::ZERO] };
        bytes.put_slice(words.map(to_word).as_flattened());
    }

    pub(super) fn read(bytes: &mut Reader) -> Result<Self, BatchError> {
        let &[number] = bytes.array()?;
        let kind = Kind::numbered(number).ok_or_else(|| malformed(format!("no operation is of the kind {number}")))?;
        let (from, to, amount, fee, nonce) = (bytes.u32()?, bytes.u32()?, bytes.u64()?, bytes.u32()?, bytes.u32()?);
        let [x, y, s] = [bytes.scalar()?, bytes.scalar()?, bytes.scalar()?];
        let (key, signature) =
            if kind.is_signed() { (Fr::ZERO, Signature { r8: [x, y], s }) } else { (x, Signature::default()) };
        Ok(Operation { kind, from, to, amount, fee, nonce, key, signature })
    }
}

pub(super) fn message(record: u128, nonce: u32, domain: u128) -> Fr {
    let (nonce, domain) = (u128::from(nonce), domain % (1 << DOMAIN_BITS));
    let (low, high) =
        (record | nonce << NONCE_SHIFT, nonce >> (u128::BITS - NONCE_SHIFT) | domain << (DOMAIN_SHIFT - u128::BITS));
    let limbs = [low as u64, (low >> 64) as u64, high as u64, (high >> 64) as u64];
    Fr::from_bigint(BigInt(limbs)).expect("a message has 254 bits")
}
