package primary

import (
	"fmt"
	"io"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// WriteMessages sends messages on a hijacked connection, in one write.
func WriteMessages(writer io.Writer, messages ...pgproto3.FrontendMessage) (err error) {
	var encoded []byte
	for _, message := range messages {
		if encoded, err = message.Encode(encoded); err != nil {
			return err
		}
	}
	_, err = writer.Write(encoded)
	return err
}

// ParseServerError returns the *pgconn.PgError in the body of an ErrorResponse, or why it is malformed.
func ParseServerError(body []byte) error {
	var response pgproto3.ErrorResponse
	if err := response.Decode(body); err != nil {
		return fmt.Errorf("decode an ErrorResponse: %w", err)
	}
	return pgconn.ErrorResponseToPgError(&response)
}
