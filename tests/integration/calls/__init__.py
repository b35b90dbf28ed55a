"""SIP messages, transactions and dialogs from end to end."""
