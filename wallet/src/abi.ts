// What the wallet uses of contracts/Rollup.sol. A test compares the two.

import { parseAbi } from "viem";

export const ABI = parseAbi([
  "function signUp(uint256 key) payable returns (uint32 index)",
  "function deposit(uint32 index) payable",
  "function requestExit(uint32 index)",
  "function claim(uint32 index, address to)",
  "function escape(uint32 index, uint256 keysHash, uint256 words, uint256[23] path)",
  "function refund(uint64 number)",
  "function settleFrom((uint256 root, uint256 paymentsHash) start, uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, uint64 fees, uint256[] bridge, bytes openings, bytes proof)",

  "function accounts(uint32 index) view returns (address owner, uint64 owed, bool escaped)",
  "function keys(uint32 index) view returns (uint256 x)",
  "function queue(uint64 number) view returns (uint128 record, uint64 time, bool refunded)",
  "function accountCount() view returns (uint32)",
  "function head() view returns (uint64)",
  "function tail() view returns (uint64)",
  "function frozen() view returns (bool)",
  "function domain() view returns (uint256)",
  "function signUpFee() view returns (uint64)",
  "function root() view returns (uint256)",
  "function paymentsHash() view returns (uint256)",
  "function FREEZE_DELAY() view returns (uint256)",

  "event Requested(uint64 indexed number, uint128 record, uint256 indexed key)",
  "event Claimed(uint32 indexed index, address to, uint64 amount)",
  "event Escaped(uint32 indexed index, uint64 amount)",
  "event Refunded(uint64 indexed number)",
  "event Settled(uint64 indexed batchId, uint256 root, uint256 paymentsHash)",

  "error Frozen()",
  "error NotOwner()",
  "error NoIndexLeft()",
  "error TooMuchEther()",
  "error PaymentFailed()",
  "error NoSuchAccount()",
  "error AlreadyEscaped()",
  "error InvalidPath()",
  "error AlreadyRefunded()",
]);

/** What each of those errors means to a user. */
export const REFUSALS: Record<Extract<(typeof ABI)[number], { type: "error" }>["name"], string> = {
  Frozen: "the rollup is frozen for good; take your ether out with `tutti-wallet escape`",
  NotOwner: "the account has another owner",
  NoIndexLeft: "the rollup has no room for more accounts",
  TooMuchEther: "the rollup cannot hold that much ether",
  PaymentFailed: "the recipient takes no ether; give another address as --to",
  NoSuchAccount: "nobody has signed up for that account",
  AlreadyEscaped: "the account has just escaped; run the command again",
  InvalidPath: "the path does not lead to the contract's root; print it again with `tutti rollup path`",
  AlreadyRefunded: "the request has just been refunded; run the command again",
};
