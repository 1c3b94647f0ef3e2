"""Changes to the verifier, on which check.py tries the proof. Each lists (text in verify.py, its replacement)."""

# Each takes away something that a step of SOUNDNESS.md relies on, so each must break the proof.
HARMFUL = {
    "t is drawn before the openings": [("8 * 32, 3 * point)", "8 * 32, 0)")],
    "the last opening is not hashed": [("8 * 32, 3 * point)", "8 * 32, 2 * point)")],
    "w' is hashed after nu": [("8 * 32, 3 * point)", "7 * 32, 32 + 3 * point)")],
    "W is hashed after lambda": [("2 * point, 5 * point", "point, 6 * point")],
    "C is hashed after eta": [("(3 * point, 0,", "(2 * point, point,")],
    "Hy is hashed after beta": [("point, 8 * 32,", "0, point + 8 * 32,")],
    "the first carry need not be 1": [(" - lam**3 * first_slice * (w - 1)", "")],
    "Z need not start at the carry": [(" + lam**2 * first_row, nu", ", nu"), (" + lam**2 * first_row * w", "")],
    "w is not opened": [("nu**6]", "0]"), ("(a, b, c, sa, sb, w), start", "(a, b, c, sa, sb), start")],
    "labels leave out the slice": [(" + curve.delta * beta", "")],
    "the carry is added in the wrong row": [("rows, rows - 1, alpha", "rows, rows - 2, alpha")],
    "(8) is not checked": [("(t, e_w), (t * next_slice, open_w),", ""), (", (-t, open_w)", "")],
    "beta may fall on the domain": [(" or beta_m == 1", "")],
}

# The proof must survive this, or its breaking would show only that the text has changed.
HARMLESS = {
    "a product is written another way": [("a * b, a**5", "b * a, a**2 * a**3")],
}

# These are harmful too, but lie outside the theorem, which sees neither the statement's hash nor any decoding.
NOT_COVERED = {
    "the inputs are not hashed": [("[batch_id, *public_inputs]", "[batch_id]")],
    "the subgroup is not checked": [
        ("if not self.group.is_inf(self.group.multiply(point, self.curve.r))", "if False")
    ],
}
