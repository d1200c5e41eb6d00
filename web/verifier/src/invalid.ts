/** The rule that failed, by its name in docs/formats.md. */
export type Reason =
  | "malformed"
  | "other-ledger"
  | "lineage"
  | "unknown-set"
  | "out-of-range"
  | "signer"
  | "too-few-signers"
  | "signature"
  | "path"
  | "fork"
  | "needs-proof"
  | "needs-anchor"
  | "needs-order"
  | "needs-receipt"
  | "fingerprint"
  | "void"
  | "not-compared"
  | "document"
  | "history"
  | "not-live"
  | "unreadable"
  | "stale"
  | "other-bill"
  | "wrapped"
  | "unconfirmed"
  | "locked"
  | "needs-bill";

/** A rejection. Its message may quote the input, so show it only as text. */
export class Invalid extends Error {
  override readonly name = "Invalid";

  constructor(
    readonly reason: Reason,
    message: string,
    /** The input at fault, such as "the receipt" or "the anchor", if it is one alone. */
    readonly subject?: string,
    /** The file does not claim to be what its place takes. It may be sound, so this is no verdict on it. */
    readonly isOtherKind = false,
  ) {
    super(message);
  }
}

/** Rejects the input unless the rule holds. */
export function demand(holds: unknown, reason: Reason, message: string): asserts holds {
  if (!holds) throw new Invalid(reason, message);
}

/** Runs a check, and says in any rejection what was being checked. */
export function within<T>(subject: string, check: () => T): T {
  try {
    return check();
  } catch (error) {
    if (!(error instanceof Invalid)) throw error;
    throw new Invalid(error.reason, `${subject}: ${error.message}`, subject, error.isOtherKind);
  }
}
