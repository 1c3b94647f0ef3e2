(* The theorem. A REVIEWER MUST READ THIS FILE, after Model.v and the last definition of Verifier.v.

   Take any honest key. Whatever the prover sends, round by round, and unless a challenge falls in a bad set that was
   fixed before it was drawn: if the verifier accepts, then A, B and C are a witness. *)
From mathcomp Require Import all_ssreflect all_algebra.
Require Import Model Verifier Steps.

Theorem soundness (K : statement) (d : nat) (next : cell -> cell) :
  honest d next ->
  acceptance_implies (witness next) d
    (* The most bad values of each challenge: *)
    (M * T * 3)      (* eta *)
    (M * T * 3)      (* gamma *)
    3                (* lambda *)
    (6 * d + 1)      (* alpha *)
    (6 * d)          (* beta *)
    6                (* nu *)
    1.               (* t *)
Proof. by rewrite addn1; apply: all_steps. Qed.

(* This lists every axiom and unfinished proof that the theorem rests on. check.py requires that there be none. *)
Print Assumptions soundness.
