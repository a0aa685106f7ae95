export class BexleyError extends Error {
  override name = "BexleyError";
}

/** A value does not fit its type, or bytes do not decode. */
export class CodecError extends BexleyError {
  override name = "CodecError";
}

/** A proof, a stored handover or a genesis key does not verify. */
export class ProofError extends BexleyError {
  override name = "ProofError";
}

/** The fields that the gateway's errors share with the outcomes of actions and transactions. */
export interface ErrorFields {
  message: string;
  reason?: string | null;
  details?: Record<string, string> | null;
}

/** An error with a stable `reason`, such as `insufficient_funds`, and that reason's values. */
export class ReasonError extends BexleyError {
  readonly reason: string | undefined;
  readonly details: Record<string, string>;

  constructor({ message, reason, details }: ErrorFields, options?: ErrorOptions) {
    super(message, options);
    this.reason = reason ?? undefined;
    this.details = details ?? {};
  }
}

/** A call failed. `code` is the gateway's, `connection_failed` or `chain_mismatch`. */
export class GatewayError extends ReasonError {
  override name = "GatewayError";
  readonly code: string;
  readonly retryAfterMs: number;

  constructor(
    fields: ErrorFields & { code: string; retry_after_ms?: number | null },
    options?: ErrorOptions,
  ) {
    super(fields, options);
    this.code = fields.code;
    this.retryAfterMs = fields.retry_after_ms ?? 0;
  }
}

/** The matchers executed the request, and rejected this action. */
export class ActionError extends ReasonError {
  override name = "ActionError";
}

/** The request expired without executing. `cause` is a gateway's first refusal, if any. */
export class RequestExpiredError extends BexleyError {
  override name = "RequestExpiredError";
}

/** A verified block shows that the transaction moved nothing. */
export class TransactionFailedError extends ReasonError {
  override name = "TransactionFailedError";
}

/** An earlier call has locked the amount, but for a shorter time. */
export class LockDeadlineError extends BexleyError {
  override name = "LockDeadlineError";
}

/** The request or the transaction may have executed. Sending `signed` again is safe. */
export class OutcomeUnknownError extends BexleyError {
  override name = "OutcomeUnknownError";

  constructor(
    readonly signed: string,
    cause: Error,
  ) {
    super(`the outcome is unknown: ${cause.message}`, { cause });
  }
}

export const hasCode = (error: unknown, ...codes: string[]): error is GatewayError =>
  error instanceof GatewayError && codes.includes(error.code);

export function requireProof(condition: unknown, message: string): asserts condition {
  if (!condition) throw new ProofError(message);
}
