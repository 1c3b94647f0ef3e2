// SPDX-License-Identifier: MIT
pragma solidity ^0.8.25;

import {BlobReader} from "./BlobReader.sol";
import {Poseidon2} from "./Poseidon2.sol";
import {Checkpoint, ITuttiVerifier, SettlementCore} from "./Settlement.sol";

/// Holds the ether of a rollup of the circuit `rollup`, and settles its batches. It is not audited, and has no proxy.
///
/// Sign-ups, deposits and exits are *requests*, which batches must serve in order. If one waits too long, the contract
/// freezes for good, and each account escapes with a path to the last root. Only `claim` pays. Amounts are in gwei.
/// Apart from ether that is forced on the contract, this always holds:
///
///     ether = unescaped balances + unrefunded amounts in the queue + what is owed
contract Rollup is SettlementCore, BlobReader {
    /// The contract freezes once a request has waited for longer.
    uint256 public constant FREEZE_DELAY = 7 days;
    /// From the governor's allowing a verifier to the operator's first chance to use it.
    uint256 public constant NOTICE = 30 days;

    /// The root of 2^24 accounts that are all zeros.
    uint256 private constant EMPTY_ROOT = 0x682f7c6a2322cdd7b2e56a456bf22e2e44087167eb28792b2a2659f45602223b;
    uint256 private constant ACCOUNTS_MAX = 2 ** 24;
    /// Two accounts share a leaf. The hash separates no domains, so a path's length must be fixed.
    uint256 private constant PATH_LENGTH = 23;
    /// It gets the fees, and has no key.
    uint32 private constant TREASURY = 0;
    /// The circuit does not check a credit's range, so all balances together must stay below this.
    uint256 private constant GWEI_LIMIT = 2 ** 58;
    uint256 private constant DOMAIN_LIMIT = 2 ** 95;

    // record = from + 2^24 to + 2^48 amount + 2^106 fee + 2^124 kind
    uint256 private constant TO_SHIFT = 24;
    uint256 private constant AMOUNT_SHIFT = 48;
    uint256 private constant AMOUNT_MASK = (GWEI_LIMIT - 1) << AMOUNT_SHIFT;
    uint256 private constant KIND_SHIFT = 124;
    uint256 private constant WITHDRAWAL = 2;
    uint256 private constant EXIT = 3;
    uint256 private constant DEPOSIT = 4;
    uint256 private constant SIGN_UP = 5;

    struct Account {
        address owner;
        uint64 owed;
        bool escaped;
    }

    struct Request {
        uint128 record;
        uint64 time;
        bool refunded;
    }

    /// What a sign-up pays the treasury, in gwei, so that nobody can use up the indices cheaply.
    uint64 public immutable signUpFee;
    address public operator;
    /// The next index to give out.
    uint32 public accountCount;
    /// The number of the oldest request that no batch has served.
    uint64 public head;
    /// The next request's number.
    uint64 public tail;
    mapping(uint32 index => Account) public accounts;
    mapping(uint32 index => uint256 x) public keys;
    mapping(uint64 number => Request) public queue;
    /// When the operator may first use a verifier, or 0 for never.
    mapping(ITuttiVerifier => uint256 time) public allowedFrom;

    /// `key` is a sign-up's, and otherwise 0.
    event Requested(uint64 indexed number, uint128 record, uint256 indexed key);
    event Claimed(uint32 indexed index, address to, uint64 amount);
    event Escaped(uint32 indexed index, uint64 amount);
    event Refunded(uint64 indexed number);
    event OperatorChanged(address indexed operator);

    /// A request waited too long. What is left is `escape`, `refund` and `claim`.
    error Frozen();
    error NotFrozen();
    /// The caller does not own that account.
    error NotOwner();
    error ZeroAddress();
    /// A key is from 1 to the field's order less 1.
    error InvalidKey();
    error NoIndexLeft();
    error NotWholeGwei();
    /// The ether does not cover the fee, which this gives in gwei.
    error BelowSignUpFee(uint64 fee);
    /// The contract would hold 2^58 gwei or more.
    error TooMuchEther();
    /// The bridge list's pair of words at this place lacks a word, is of no kind that crosses the bridge, or has the wrong key.
    error InvalidPair(uint256 pair);
    /// That pair is not the request with this number, or there is no such request.
    error NotTheNextRequest(uint256 pair, uint64 number);
    /// The recipient refused the ether. Claim it to another address.
    error PaymentFailed();
    error NoSuchAccount();
    error AlreadyEscaped();
    /// The leaf and its path do not lead to the root.
    error InvalidPath();
    /// The request was served, or was never made.
    error NotWaiting();
    error AlreadyRefunded();

    constructor(ITuttiVerifier verifier_, address operator_, address treasuryOwner, uint64 signUpFee_)
        SettlementCore(verifier_, EMPTY_ROOT, 0)
    {
        if (address(verifier_) == address(0) || operator_ == address(0) || treasuryOwner == address(0)) {
            revert ZeroAddress();
        }
        allowedFrom[verifier_] = block.timestamp;
        operator = operator_;
        signUpFee = signUpFee_;
        accounts[TREASURY].owner = treasuryOwner;
        accountCount = TREASURY + 1;
    }

    // Users.

    /// Gives the caller the next index, and queues the key with the ether that the fee leaves. `key` is a point's x.
    /// With a key that is no point, the account cannot sign, but it can still exit.
    function signUp(uint256 key) external payable returns (uint32 index) {
        if (key == 0 || key >= R) revert InvalidKey();
        if (accountCount == ACCOUNTS_MAX) revert NoIndexLeft();
        uint256 amount = received();
        if (amount < signUpFee) revert BelowSignUpFee(signUpFee);
        index = accountCount++;
        accounts[index].owner = msg.sender;
        keys[index] = key;
        accounts[TREASURY].owed += signUpFee;
        enqueue(SIGN_UP, index, amount - signUpFee, key);
    }

    /// Queues the ether. Only the owner may, since a reorg can give an index to somebody else.
    function deposit(uint32 index) external payable {
        checkOwner(index);
        enqueue(DEPOSIT, index, received(), 0);
    }

    /// Queues a request for the account's whole balance, which needs no key and which the operator cannot pass over.
    function requestExit(uint32 index) external {
        checkOwner(index);
        enqueue(EXIT, index, 0, 0);
    }

    /// Pays all that the account is owed.
    function claim(uint32 index, address to) external {
        checkOwner(index);
        if (to == address(0)) revert ZeroAddress();
        uint64 amount = accounts[index].owed;
        accounts[index].owed = 0;
        emit Claimed(index, to, amount);
        (bool isPaid,) = to.call{value: uint256(amount) * 1 gwei}("");
        if (!isPaid) revert PaymentFailed();
    }

    // The freeze.

    /// Only a settlement moves `head`, and none can once this is true. So it stays true.
    function frozen() public view returns (bool) {
        return head < tail && block.timestamp > queue[head].time + FREEZE_DELAY;
    }

    /// Owes an account its balance at the last root. `tutti rollup path` prints the arguments.
    function escape(uint32 index, uint256 keysHash, uint256 words, uint256[PATH_LENGTH] calldata path) external {
        if (!frozen()) revert NotFrozen();
        if (index >= accountCount) revert NoSuchAccount();
        if (accounts[index].escaped) revert AlreadyEscaped();
        // `words + R` has the same hash, and other balances.
        if (words >= R) revert InvalidPath();
        bytes memory table = Poseidon2.TABLE;
        uint256 node = Poseidon2.compress(table, keysHash, words);
        for (uint256 level = 0; level < PATH_LENGTH; level++) {
            bool isRight = (index >> (level + 1)) & 1 == 1;
            (uint256 left, uint256 right) = isRight ? (path[level], node) : (node, path[level]);
            node = Poseidon2.compress(table, left, right);
        }
        if (node != root) revert InvalidPath();

        // words = word0 + 2^128 word1, and word = nonce + 2^32 balance
        uint64 balance = uint64(words >> (128 * (index & 1) + 32));
        accounts[index].escaped = true;
        accounts[index].owed += balance;
        emit Escaped(index, balance);
    }

    /// Owes an account the amount of a request that was never served.
    function refund(uint64 number) external {
        if (!frozen()) revert NotFrozen();
        if (number < head || number >= tail) revert NotWaiting();
        Request storage request = queue[number];
        if (request.refunded) revert AlreadyRefunded();
        request.refunded = true;
        owe(request.record);
        emit Refunded(number);
    }

    // The operator.

    /// What signatures name, so that none counts on another contract or chain.
    function domain() public view returns (uint256) {
        return uint256(keccak256(abi.encode(block.chainid, address(this)))) % DOMAIN_LIMIT;
    }

    /// `settle`, with a clear error if the batch does not start from the contract's state.
    function settleFrom(
        Checkpoint calldata start,
        uint64 batchId,
        uint256 newRoot,
        uint256 newPaymentsHash,
        uint32 payments,
        uint64 fees,
        uint256[] calldata bridge,
        bytes calldata openings,
        bytes calldata proof
    ) external {
        checkStart(batchId, start);
        settle(batchId, newRoot, newPaymentsHash, payments, fees, bridge, openings, proof);
    }

    /// `payments` counts the batch's records of all kinds, and `openings` has each blob's opening, one after another.
    /// `bridge` has two words for each record that is no payment: the record, and a sign-up's key or 0.
    function settle(
        uint64 batchId,
        uint256 newRoot,
        uint256 newPaymentsHash,
        uint32 payments,
        uint64 fees,
        uint256[] calldata bridge,
        bytes calldata openings,
        bytes calldata proof
    ) public {
        // First, since the openings and the requests of a batch that is settled already would look wrong.
        checkTurn(batchId);
        if (frozen()) revert Frozen();
        bytes32[] memory hashes = blobHashes(payments, openings);

        // The payments hashes fix the proven records, and the new root the proven keys, since a key is written only once.
        // The blobs' hashes and the list fix what was published. So nobody can choose any of them once the point is known.
        uint256 point = uint256(keccak256(abi.encode(paymentsHash, newPaymentsHash, newRoot, hashes, bridge))) % R;
        uint256[] memory publicInputs = new uint256[](10);
        publicInputs[4] = point;
        publicInputs[5] = evaluate(point, openings);
        publicInputs[6] = payments;
        publicInputs[7] = domain();
        publicInputs[8] = fees;
        publicInputs[9] = cross(bridge, point);
        accounts[TREASURY].owed += fees;
        advance(batchId, newRoot, newPaymentsHash, publicInputs, proof);
    }

    // The governor.

    /// Replaces a key that is lost or stolen. A thief may have settled the highest id, so this sets the last id too.
    function setOperator(address operator_, uint64 lastBatchId_) external {
        if (msg.sender != governor) revert NotGovernor();
        if (operator_ == address(0)) revert ZeroAddress();
        operator = operator_;
        lastBatchId = lastBatchId_;
        emit OperatorChanged(operator_);
    }

    /// Whether the operator may change to this verifier now.
    function isAllowed(ITuttiVerifier verifier_) external view returns (bool) {
        return mayUse(verifier_);
    }

    function mayUse(ITuttiVerifier verifier_) internal view override returns (bool) {
        return allowedFrom[verifier_] != 0 && block.timestamp >= allowedFrom[verifier_];
    }

    /// Allowing a verifier again does not restart its notice, unless it was barred in between.
    function setAllowed(ITuttiVerifier verifier_, bool isAllowed_) internal override {
        if (!isAllowed_) {
            delete allowedFrom[verifier_];
        } else if (allowedFrom[verifier_] == 0) {
            allowedFrom[verifier_] = block.timestamp + NOTICE;
        }
    }

    function isOperator(address caller) internal view override returns (bool) {
        return caller == operator;
    }

    // The queue.

    /// The call's ether, in gwei. The contract's balance includes it already.
    function received() private view returns (uint256) {
        if (msg.value % 1 gwei != 0) revert NotWholeGwei();
        if (msg.value != 0 && address(this).balance >= GWEI_LIMIT * 1 gwei) revert TooMuchEther();
        return msg.value / 1 gwei;
    }

    function enqueue(uint256 kind, uint256 index, uint256 amount, uint256 key) private {
        if (frozen()) revert Frozen();
        uint128 record = uint128(index | index << TO_SHIFT | amount << AMOUNT_SHIFT | kind << KIND_SHIFT);
        emit Requested(tail, record, key);
        queue[tail++] = Request(record, uint64(block.timestamp), false);
    }

    /// Serves the list's requests, owes its withdrawals and exits, and returns its value at the point.
    /// Each word that passes is below R, and no record is 0, so no other list that passes has the same polynomial.
    function cross(uint256[] calldata bridge, uint256 point) private returns (uint256 value) {
        if (bridge.length % 2 != 0) revert InvalidPair(bridge.length / 2);
        (uint64 next, uint64 end) = (head, tail);
        for (uint256 pair = 0; pair < bridge.length / 2; pair++) {
            (uint256 record, uint256 key) = (bridge[2 * pair], bridge[2 * pair + 1]);
            uint256 kind = record >> KIND_SHIFT;
            if (kind < WITHDRAWAL || kind > SIGN_UP) revert InvalidPair(pair);
            if (key != (kind == SIGN_UP ? keys[uint24(record)] : 0)) revert InvalidPair(pair);
            if (kind != WITHDRAWAL) {
                // The circuit fills in an exit's amount.
                uint256 asked = kind == EXIT ? record & ~AMOUNT_MASK : record;
                if (next == end || queue[next].record != asked) revert NotTheNextRequest(pair, next);
                next++;
            }
            if (kind == WITHDRAWAL || kind == EXIT) owe(record);
            value = addmod(mulmod(value, point, R), record, R);
            value = addmod(mulmod(value, point, R), key, R);
        }
        head = next;
    }

    /// Owes a record's amount to its `from`.
    function owe(uint256 record) private {
        accounts[uint24(record)].owed += uint64((record & AMOUNT_MASK) >> AMOUNT_SHIFT);
    }

    function checkOwner(uint32 index) private view {
        if (accounts[index].owner != msg.sender) revert NotOwner();
    }
}
