//! The interfaces of `Rollup.sol` and of `Helper.sol`.

alloy_sol_types::sol! {
    function signUp(uint256 key) returns (uint32);
    function deposit(uint32 index);
    function requestExit(uint32 index);
    function claim(uint32 index, address to);
    function escape(uint32 index, uint256 keysHash, uint256 words, uint256[23] path);
    function refund(uint64 number);
    function settle(
        uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, uint64 fees, uint256[] bridge,
        bytes openings, bytes proof
    );
    function settleFrom(
        (uint256, uint256) start, uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, uint64 fees,
        uint256[] bridge, bytes openings, bytes proof
    );
    function allow(address verifier, bool isAllowed);
    function changeVerifier(address verifier);
    function setOperator(address operator, uint64 lastBatchId);

    function accounts(uint32 index) returns (address owner, uint64 owed, bool escaped);
    function accountCount() returns (uint32);
    function head() returns (uint64);
    function frozen() returns (bool);
    function domain() returns (uint256);
    function root() returns (uint256);
    function paymentsHash() returns (uint256);
    function lastBatchId() returns (uint64);
    function isAllowed(address verifier) returns (bool);

    event Requested(uint64 indexed number, uint128 record, uint256 indexed key);
    event Claimed(uint32 indexed index, address to, uint64 amount);
    event Escaped(uint32 indexed index, uint64 amount);
    event Refunded(uint64 indexed number);
    event OperatorChanged(address indexed operator);

    error NotGovernor();
    error NotOperator();
    error NotAllowed();
    error AlreadySettled(uint64 lastBatchId);
    error NotTheNextState(uint64 lastBatchId, uint256 root, uint256 paymentsHash);
    error WrongBlobCount(uint256 needed);
    error InvalidOpening(uint256 blob);
    error Frozen();
    error NotFrozen();
    error NotOwner();
    error ZeroAddress();
    error InvalidKey();
    error NoIndexLeft();
    error NotWholeGwei();
    error BelowSignUpFee(uint64 fee);
    error TooMuchEther();
    error InvalidPair(uint256 pair);
    error NotTheNextRequest(uint256 pair, uint64 number);
    error PaymentFailed();
    error NoSuchAccount();
    error AlreadyEscaped();
    error InvalidPath();
    error NotWaiting();
    error AlreadyRefunded();

    function reenter();
    function act(address target, uint256 value, bytes data);
    function compress(uint256 left, uint256 right) returns (uint256);
}
