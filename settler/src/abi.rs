//! What the settler uses of the contracts in contracts/.

alloy_sol_types::sol! {
    #[derive(Copy, Debug, PartialEq, Eq, Hash)]
    struct Checkpoint {
        uint256 root;
        uint256 paymentsHash;
    }

    #[derive(Debug)]
    interface Base {
        function operator() returns (address);
        function governor() returns (address);
        function verifier() returns (address);
        function isAllowed(address verifier) returns (bool);
        function lastBatchId() returns (uint64);
        function root() returns (uint256);
        function paymentsHash() returns (uint256);
        function changeVerifier(address verifier);

        event Allowed(address indexed verifier, bool isAllowed);

        error NotOperator();
        error NotAllowed();
        error AlreadySettled(uint64 lastBatchId);
        error NotTheNextState(uint64 lastBatchId, uint256 root, uint256 paymentsHash);
        error TooManyPayments();
        error WrongBlobCount(uint256 needed);
        error InvalidOpening(uint256 blob);
        error UnknownKey();
        error PrecompileFailed();
        error MalformedProof();
        error MalformedInputs();
        error InvalidProof();
        error Frozen();
        error InvalidPair(uint256 pair);
        error NotTheNextRequest(uint256 pair, uint64 number);
    }

    interface Plain {
        function settle(uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, bytes proof);
        function settleFrom(Checkpoint start, uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, bytes proof);
    }

    interface WithBlobs {
        function settle(
            uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, bytes openings, bytes proof
        );
        function settleFrom(
            Checkpoint start,
            uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, bytes openings, bytes proof
        );
    }

    interface Rollup {
        function settle(
            uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, uint64 fees, uint256[] bridge,
            bytes openings, bytes proof
        );
        function settleFrom(
            Checkpoint start,
            uint64 batchId, uint256 newRoot, uint256 newPaymentsHash, uint32 payments, uint64 fees, uint256[] bridge,
            bytes openings, bytes proof
        );
        function head() returns (uint64);
        function keys(uint32 index) returns (uint256);
        function accounts(uint32 index) returns (address owner, uint64 owed, bool escaped);
        function queue(uint64 number) returns (uint128 record, uint64 time, bool refunded);
    }

    function keyDigest() returns (bytes32);
    function verifierOf(bytes32 key) returns (address);
}
